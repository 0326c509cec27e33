"""What can wait leaves the hot key's last fees to what cannot."""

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
