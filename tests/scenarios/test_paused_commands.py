"""A command that may be paused for long takes no lock that a gateway's payments need."""

import os
import signal
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from fleet import PRICE, until, within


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


@pytest.mark.xfail(reason="known bug: journal/bugs/stores/paused-accept-stops-a-gateway.md")
def test_a_gateway_sells_beside_an_accept_that_is_paused_in_a_write(fleet, trigger):
    """Trigger: the pause. It is aimed while the gateway is paused too, so that the lock can only be the command's."""

    def pause(name):
        fleet.kill(name, how=signal.SIGSTOP)
        if fleet.processes[name].returncode is None:
            os.waitid(os.P_PID, fleet.processes[name].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def is_locked():
        try:
            store.executescript("BEGIN IMMEDIATE; ROLLBACK")
        except sqlite3.OperationalError:
            return True
        return False

    def pause_when(name, condition):
        while fleet.processes[name].poll() is None:
            if condition():
                pause(name)
                if condition():
                    return True
                fleet.kill(name, how=signal.SIGCONT)
        return False

    def pause_an_accept():
        fleet.spawn("accept", f"accept {fleet.voucher(1, 'other')} --key shop.key --receipts {fleet.store()}")
        return pause_when("accept", is_locked)

    fleet.launch()
    fleet.do("deposit 1000 --hub 0 --key other.key")
    fleet.sell(gate := fleet.gate())
    payment = fleet.payment(gate)
    with closing(sqlite3.connect(fleet.store(), timeout=0)) as store, ThreadPoolExecutor() as threads:
        if trigger:
            pause_when("gate", lambda: not is_locked())
            until("a pause in a write", pause_an_accept)
            fleet.kill("gate", how=signal.SIGCONT)
        sale = threads.submit(fleet.sell, gate, payment)
        is_in_time = within(10, sale.done)
        fleet.kill(*["accept"] * trigger, how=signal.SIGCONT)
        sale.result()
    assert is_in_time
