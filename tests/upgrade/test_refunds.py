"""What release 0.2.0 refunded is not refunded again after the upgrade."""

import os
import signal

import pytest

from fleet import PRICE, require
from test_refunds_once import CALLS, CREDIT, REFUNDS, refund, release
from test_stores import back_up, restore

pytestmark = pytest.mark.skipif(os.environ["RELEASE"] == "2e0b9e42", reason="that release has no refunds")


@pytest.mark.parametrize("counter", ["the original", "a later backup"])
def test_a_backup_from_before_an_earlier_refund_releases_nothing(fleet, counter):
    fleet.launch()
    gate = fleet.gate(settings=REFUNDS)
    fleet.sell(gate, fleet.payment(gate, CALLS * PRICE))
    back_up(fleet, "gate")
    first = (copy := fleet.folder / "copy.receipts").rename(fleet.folder / "first")
    require(refund(fleet, gate) == CREDIT)
    fleet.kill("gate", how=signal.SIGTERM)
    back_up(fleet, "gate")
    for group in fleet.groups():
        fleet.upgrade(group)
    if counter == "a later backup":
        restore(fleet, "gate"), fleet.do("forget-store --key shop.key")
    fleet.gate(settings=REFUNDS)
    fleet.reach(fleet.height() + 5)
    fleet.kill("gate"), first.rename(copy), restore(fleet, "gate")
    fleet.do("forget-store --key shop.key")
    fleet.gate(), fleet.kill("gate")
    assert release(fleet)["released"] == 0


@pytest.mark.xfail(reason="known bug: journal/bugs/refunds/lost-store-knew-of-a-refund.md")
def test_an_earlier_refund_that_only_a_lost_store_knew_of_is_not_released_again(fleet):
    fleet.launch()
    gate = fleet.gate(settings=REFUNDS)
    fleet.sell(gate, fleet.payment(gate, CALLS * PRICE))
    back_up(fleet, "gate")
    require(refund(fleet, gate) == CREDIT)
    fleet.kill("gate")
    for group in fleet.groups():
        fleet.upgrade(group)
    restore(fleet, "gate"), fleet.do("forget-store --key shop.key")
    fleet.gate(), fleet.kill("gate")
    assert release(fleet)["released"] == 0
