"""A store is converted once its earlier instances have stopped, and none of them can use it afterwards."""

import os
import signal
from contextlib import closing

import pytest

from fleet import PRICE, until
from shop import Shop

pytestmark = pytest.mark.skipif(os.environ["RELEASE"] == "2e0b9e42", reason="that release has no databases")


def test_an_earlier_instance_and_this_one_never_share_a_database(fleet):
    with closing(Shop(fleet)) as shop:
        fleet.launch()
        gate = shop.start(0)
        fleet.sell(gate, fleet.payment(gate, 3 * PRICE))
        for group in fleet.groups():
            fleet.upgrade(group)
        assert "stop all of those first" in shop.refusal()

        # One that is only paused cannot be told from one that has ended.
        old = fleet.processes[shop.names[0]]
        old.send_signal(signal.SIGSTOP)
        shop.start(1)
        old.send_signal(signal.SIGCONT)
        until("the earlier instance to stop", lambda: old.poll() is not None)
        assert shop.database.sql("SELECT format, refusal IS NULL FROM meterline.store") == "3|t"
        assert shop.database.sql("SELECT sum(unspent) FROM meterline.signer") == str(2 * PRICE)

        fleet.program = fleet.old_program
        assert "use a later release" in shop.refusal()
