"""A restored ledger, beside a hub that has read what it lacks."""

import signal

from fleet import VALIDATORS, until
from test_corroboration import LEDGER
from test_newest_disks import keep_machine, transfer
from test_replaced_disks import awaits_operator


def test_a_ledger_that_lacks_blocks_which_a_running_hub_has_read_does_not_serve(fleet):
    """The validators are down while those blocks are made, and come back with the restored ledger."""
    fleet.launch()
    fleet.accept(10), fleet.claim()
    fleet.kill(*VALIDATORS)
    fleet.kill(*LEDGER, how=signal.SIGSTOP)
    put_back = keep_machine(fleet, *LEDGER)
    fleet.kill(*LEDGER, how=signal.SIGCONT)
    transfer(fleet)
    paid = fleet.balance("payee")
    put_back()
    fleet.start(*LEDGER, *VALIDATORS)
    until("a decision", lambda: awaits_operator(fleet, LEDGER) or fleet.is_ready(*LEDGER))
    assert not fleet.is_ready(*LEDGER) or fleet.balance("payee") == paid
