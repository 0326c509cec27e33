"""A payer that has left a hub still gets its credit back."""

import signal

import pytest

from fleet import FEE, PRICE, SHORT_WINDOW, VALIDATORS, until, within
from test_refunds_once import CREDIT
from test_stores import back_up, restore


def go_on_from_a_backup(fleet):
    fleet.kill("gate", how=signal.SIGTERM)
    (fleet.folder / "copy.receipts").unlink(missing_ok=True)
    back_up(fleet, "gate")
    restore(fleet, "gate")
    fleet.do("forget-store --key shop.key")
    fleet.gate()


def release(fleet):
    fleet.kill("gate", how=signal.SIGTERM)
    fleet.do(f"refunds --key shop.key --receipts {fleet.store()} --release {fleet.keys['payer']}")
    fleet.gate()


def refunded(fleet, gate):
    before = fleet.balance("payer")
    fleet.run(f"refund --to {gate} --key payer.key --wait-s 60")
    return fleet.balance("payer") - before + FEE


def test_restored_credit_is_refunded_although_its_payer_has_moved(fleet):
    fleet.launch(hubs=2)
    fleet.sell(gate := fleet.gate(), fleet.payment(gate, CREDIT + PRICE))
    go_on_from_a_backup(fleet)
    release(fleet)
    fleet.do("move --to 1 --key payer.key")
    assert refunded(fleet, gate) == CREDIT


def test_a_refund_waits_while_the_hub_that_its_credit_came_from_is_away(fleet):
    fleet.launch(hubs=2)
    fleet.sell(gate := fleet.gate(), fleet.payment(gate, CREDIT + PRICE))
    go_on_from_a_backup(fleet)
    release(fleet)
    fleet.do("move --to 1 --key payer.key")
    before = fleet.balance("payer")
    fleet.kill("hub0-0", how=signal.SIGSTOP)
    said = fleet.run(f"refund --to {gate} --key payer.key --account 1/0 --wait-s 10")
    fleet.kill("hub0-0", how=signal.SIGCONT)
    assert said.code == 3, said
    assert within(120, lambda: fleet.balance("payer") - before == CREDIT - FEE)


def test_a_second_restore_takes_nothing_for_a_refund_from_before_the_first(fleet):
    fleet.launch()
    gate = fleet.gate()
    back_up(fleet, "gate")
    fleet.sell(gate, fleet.payment(gate, CREDIT + PRICE))
    assert refunded(fleet, gate) == CREDIT
    fleet.kill("gate")
    restore(fleet, "gate")
    fleet.do("forget-store --key shop.key")
    fleet.sell(fleet.gate(), fleet.payment(gate, CREDIT + PRICE))
    go_on_from_a_backup(fleet)
    release(fleet)
    # With the call that the lost store's last voucher bought.
    assert refunded(fleet, gate) == CREDIT + PRICE


def launch_two_hubs_with_their_own_validators(fleet):
    write_file = fleet.write_file

    def give_hub_1_its_own_validators():
        fleet.validators += [{**fleet.site("hubs", "proofs"), "set": 1} for _ in VALIDATORS]
        write_file()
        with open(fleet.folder / "fleet.toml", "a") as file:
            file.write("validator_set = 1\n")

    fleet.write_file = give_hub_1_its_own_validators
    fleet.launch(SHORT_WINDOW, hubs=2)


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_refund_needs_no_validator_of_a_hub_that_has_paid_out(fleet, is_restored):
    launch_two_hubs_with_their_own_validators(fleet)
    fleet.sell(gate := fleet.gate(), fleet.payment(gate, CREDIT + PRICE))
    if is_restored:
        go_on_from_a_backup(fleet)
        release(fleet)
    fleet.do(f"hub close --successor 1 {fleet.as_owner()}")
    fleet.do("move --to 1 --key payer.key")
    fleet.do(f"hub drain {fleet.as_owner()}")
    fleet.reach(fleet.freeze() + 1)
    fleet.do(f"hub wind-up {fleet.as_owner()}")
    fleet.kill("hub0-0", *VALIDATORS)
    assert refunded(fleet, gate) == CREDIT


def refund_after_a_hub_has_left_another_payers_sum_unpaid(fleet, do_validators_go_first):
    """That sum is never presented: the gateway is away for the whole window, or has no fee."""
    launch_two_hubs_with_their_own_validators(fleet)
    fleet.do("deposit 100000 --hub 0 --key other.key")
    fleet.sell(gate := fleet.gate(), fleet.payment(gate, CREDIT + PRICE))
    fleet.claim(fleet.store())
    unpaid = fleet.payment(gate, 20 * PRICE, payer="other")
    fleet.lose_the_hub(lambda: (fleet.sell(gate, unpaid), fleet.kill("gate")))
    if do_validators_go_first:
        fleet.leave_fees(0)
    closes = fleet.freeze()
    if do_validators_go_first:
        fleet.gate()
        until("the proofs", lambda: "saved the proofs for refunds" in fleet.log("gate"))
        fleet.kill("gate")
    fleet.reach(closes + 4)
    fleet.do(f"hub wind-up {fleet.as_owner()}")
    if not do_validators_go_first:
        fleet.gate()
        until("the hub's end", lambda: "will never pay" in fleet.log("gate"))
        fleet.kill("gate", how=signal.SIGTERM)
    fleet.kill(*VALIDATORS)
    fleet.do(f"transfer {100 * FEE} --to {fleet.keys['shop']} --key other.key")
    assert fleet.earned() == CREDIT + PRICE
    return refunded(fleet, fleet.gate())


def test_a_sum_that_a_hub_left_unpaid_does_not_count_against_its_other_payers(fleet):
    assert refund_after_a_hub_has_left_another_payers_sum_unpaid(fleet, False) == CREDIT


def test_an_unpaid_sum_spares_other_payers_although_the_validators_went_first(fleet):
    assert refund_after_a_hub_has_left_another_payers_sum_unpaid(fleet, True) == CREDIT


def test_a_refund_waits_whole_for_a_validator_if_nobody_has_saved_its_proof(fleet, shop):
    launch_two_hubs_with_their_own_validators(fleet)
    shop.sell(gate := fleet.gate(), 1 + CREDIT // PRICE)
    fleet.claim(fleet.store()), fleet.kill("gate")
    fleet.reach(fleet.freeze() + 1)
    fleet.do(f"hub wind-up {fleet.as_owner()}")
    fleet.kill(*VALIDATORS), fleet.gate()
    before = fleet.balance("payer")
    assert fleet.run(f"refund --to {gate} --key payer.key --wait-s 0").code == 3
    until("the obstacle", lambda: "why=no validator of hub 0" in fleet.log("gate"))
    shop.sell(gate, 0)
    fleet.start(*VALIDATORS)
    assert within(60, lambda: fleet.balance("payer") == before + CREDIT - PRICE - FEE)


def test_a_payer_with_no_credit_is_not_told_that_the_provider_keeps_it(fleet):
    fleet.launch()
    fleet.sell(gate := fleet.gate())
    assert fleet.do(f"refund --to {gate} --key payer.key") == f"Nothing to refund: no credit is left at {gate}."
