"""What release 0.2.0 refunded is not refunded again after the upgrade."""

import os
import signal

import pytest

from fleet import PRICE, require
from test_refunds_once import CALLS, CREDIT, REFUNDS, refund, release
from test_stores import back_up, restore


@pytest.mark.skipif(os.environ["RELEASE"] == "2e0b9e42", reason="that release has no refunds")
def test_a_backup_from_before_an_earlier_refund_releases_nothing(fleet):
    fleet.launch()
    gate = fleet.gate(settings=REFUNDS)
    fleet.sell(gate, fleet.payment(gate, CALLS * PRICE))
    back_up(fleet, "gate")
    require(refund(fleet, gate) == CREDIT)
    fleet.kill("gate", how=signal.SIGTERM)
    for group in fleet.groups():
        fleet.upgrade(group)
    fleet.gate(settings=REFUNDS)
    fleet.reach(fleet.height() + 5)
    fleet.kill("gate"), restore(fleet, "gate")
    fleet.do("forget-store --key shop.key")
    fleet.gate(), fleet.kill("gate")
    assert release(fleet)["released"] == 0
