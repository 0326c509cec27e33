"""A command that may be paused for long takes no lock that a gateway's payments need."""

import signal
import sqlite3
from contextlib import closing

from fleet import PRICE


def test_an_exit_beside_a_gateway_never_takes_the_stores_write_lock(fleet):
    """The test holds that lock throughout. The gateway is paused, so that the command has all to do."""
    fleet.launch("lease_s = 20\nsilence = 14\npresentation = 12\nbacklog = 2")
    fleet.sell(gate := fleet.gate()), fleet.claim()
    fleet.lose_the_hub(lambda: fleet.sell(gate))
    with closing(sqlite3.connect(fleet.store(), timeout=60)) as store:
        store.execute("BEGIN IMMEDIATE")
        fleet.kill("gate", how=signal.SIGSTOP)
        fleet.do(f"exit --hub 0 --key shop.key --receipts {fleet.store()}")
    assert fleet.balance("payee") == 2 * PRICE
