"""The books of a provider whose payee is its hot key, while its float fills, refunds and empties."""

from fleet import FEE, PRICE, until, within
from test_refunds_once import CALLS, CREDIT


def test_such_books_tell_fees_from_earnings_through_a_refund_that_a_crash_interrupts(fleet, shop):
    new_key, keys = fleet.new_key, {}
    fleet.new_key = lambda name: keys["shop"] if name == "payee" else keys.setdefault(name, new_key(name))
    fleet.launch()

    def books():
        return fleet.json(f"books --receipts {fleet.store()}")

    def unexplained():
        """The hot key's balance, less what the books say that it has gained and spent."""
        it = books()
        return fleet.balance("shop") - int(it["all_time"]["to_payee"]) + int(it["period"]["fees"])

    gate = fleet.gate(settings="claim_every_s = 2")
    fleet.reach(fleet.height() + 3)
    at_first, payer = unexplained(), fleet.balance("payer")
    shop.sell(gate, CALLS)
    until("the claim", lambda: fleet.float()["held"] == CREDIT)
    fleet.run(f"refund --to {gate} --key payer.key --account 0/0 --wait-s 0")
    fleet.kill("ledger-0", "gate")
    fleet.start("ledger-0"), fleet.gate(settings="claim_every_s = 2")
    assert within(60, lambda: fleet.balance("payer") == payer + CREDIT - FEE)
    assert within(60, lambda: int(books()["all_time"]["to_payee"]) == PRICE and unexplained() == at_first), books()
    assert (fleet.float()["held"], shop.credit(gate)) == (0, 0)
