"""A hot key that has only the fees for which its gateway still sells gets the receipt paid, and its credit back."""

from fleet import FEE, PRICE, until

CREDIT = 800 * PRICE


def test_credit_that_was_presented_with_the_last_fees_goes_back(fleet):
    fleet.launch()
    fleet.gate(), fleet.reach(fleet.height() + 4), fleet.kill("gate")
    fleet.leave_fees(3)
    gate = fleet.gate()
    fleet.lose_the_hub(lambda: fleet.sell(gate, fleet.payment(gate, CREDIT + PRICE)))
    fleet.freeze()
    until("the payout", lambda: fleet.earned() == CREDIT + PRICE)
    fleet.do(f"transfer {100 * FEE} --to {fleet.keys['shop']} --key other.key")
    assert fleet.json(f"refund --to {gate} --key payer.key --account 0/0")["refunded"] == CREDIT
    assert (fleet.float()["refunded"], fleet.balance("payee")) == (CREDIT, PRICE)
