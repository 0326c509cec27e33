"""What can wait leaves the hot key's last fees to what cannot."""

import signal

from fleet import FEE, PRICE, within


def test_the_last_claim_at_a_frozen_hub_waits_for_spare_fees(fleet):
    fleet.launch("lease_s = 16\npresentation = 12\nbacklog = 1")
    fleet.sell(fleet.gate())
    fleet.do(f"transfer {fleet.balance('shop') - 2 * FEE} --to {fleet.keys['owner']} --key shop.key")
    assert within(60, lambda: f"earned={PRICE}" in fleet.log("hub0-0"))
    closes = fleet.freeze()
    fleet.kill("gate"), fleet.gate()  # One that has no open receipt there would not look at the hub for an hour.
    fleet.reach(closes + 3)
    assert (fleet.balance("shop"), fleet.balance("payee")) == (FEE, 0)
    fleet.do(f"transfer {50 * FEE} --to {fleet.keys['shop']} --key other.key")
    assert within(60, lambda: fleet.balance("payee") == PRICE)


def test_instances_that_fall_due_together_pay_for_one_claim(fleet, shop):
    fleet.launch()
    gates = [shop.start(n, "claim_every_s = 4") for n in range(4)]
    fleet.do(f"transfer {fleet.balance('shop') - 52 * FEE} --to {fleet.keys['owner']} --key shop.key")
    shop.sell(gates[0], 1)
    assert within(90, lambda: fleet.balance("payee") == PRICE)
    fleet.reach(fleet.height() + 3)
    assert fleet.balance("shop") == 50 * FEE


def test_instances_pay_once_to_present_a_receipt(fleet, shop):
    """They are paused, so that all see the freeze at once."""
    fleet.launch()
    gates = [shop.start(n) for n in range(4)]
    fleet.do(f"transfer {fleet.balance('shop') - 51 * FEE} --to {fleet.keys['owner']} --key shop.key")
    fleet.lose_the_hub(lambda: shop.sell(gates[0], 1))
    shop.kill(*range(4), how=signal.SIGSTOP)
    fleet.freeze()
    fleet.reach(fleet.height() + 3)
    shop.kill(*range(4), how=signal.SIGCONT)
    assert within(90, lambda: fleet.balance("payee") == PRICE)
    fleet.reach(fleet.height() + 3)
    assert fleet.balance("shop") == 49 * FEE
