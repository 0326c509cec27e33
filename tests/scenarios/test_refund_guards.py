"""What a refund is paid from, and what it waits for."""

from fleet import FEE, PRICE, Fleet

CREDIT = 200_000


def test_a_gateway_does_not_pay_refunds_from_its_hot_key(fleet: Fleet) -> None:
    fleet.launch()
    fleet.write_gate_config(settings='refund_key_file = "shop.key"')
    said = fleet.run("gate gate.toml")
    assert said.code == 1 and "a key of their own" in said.err, said


def test_credit_that_only_a_presented_receipt_holds_is_refunded(fleet: Fleet) -> None:
    fleet.launch()
    gate, before = fleet.gate(settings='refund_key_file = "other.key"'), fleet.balance("payer")
    fleet.sell(gate)
    fleet.lose_the_hub(lambda: fleet.sell(gate, fleet.payment(gate, PRICE + CREDIT)))
    fleet.freeze()
    said = fleet.json(f"refund --to {gate} --key payer.key --account 0/0 --wait-s 140")
    assert (said["refunded"], fleet.balance("payer")) == (CREDIT, before + CREDIT - FEE)
