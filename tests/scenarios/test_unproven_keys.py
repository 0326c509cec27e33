"""A call is served only in the name of an account that its order's key signs for."""

from callers import Signer
from fleet import PRICE


def test_credit_buys_nothing_in_anothers_name_while_the_ledger_is_away(fleet, trigger):
    """Trigger: the ledger is down. The accounts that are named have not paid this provider, or do not exist."""
    fleet.launch()
    fleet.do("deposit 100000 --hub 0 --key other.key")
    gate = fleet.gate()
    offer = fleet.offer(gate)

    def status(account, total):
        return fleet.buy(gate, Signer(fleet, offer, gate, "payer", account).header(total))[0]

    assert status(0, 10 * PRICE) == 200
    if trigger:
        fleet.kill(*(it for it in fleet.processes if it.startswith("ledger")))
    statuses = [status(account, total) for account in (1, 777) for total in (0, 1)]
    assert set(statuses) <= {402, 503}, statuses
    assert status(0, 0) == 200
