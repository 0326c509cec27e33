"""What a provider's store still gets wrong. Each trigger is named in its bug's entry."""

import pytest

from fleet import FEE, PRICE, within


@pytest.mark.xfail(reason="known bug: journal/bugs/stores/receipts-that-nobody-presents.md")
@pytest.mark.parametrize("obstacle", ["no fees", "a replaced store"])
def test_a_running_gateway_gets_every_receipt_paid_after_a_freeze(fleet, trigger, obstacle):
    fleet.launch()
    gate = fleet.gate()
    fleet.lose_the_hub(lambda: fleet.sell(gate))
    if trigger and obstacle == "no fees":
        fleet.do(f"transfer {fleet.balance('shop') - FEE} --to {fleet.keys['owner']} --key shop.key")
    elif trigger:
        fleet.kill("gate")
        fleet.freeze()
        fleet.do("forget-store --lost --key shop.key")
        fleet.gate("next")
    fleet.run(f"hub freeze {fleet.as_owner()}")
    assert within(20, lambda: fleet.balance("payee") == PRICE)


@pytest.mark.parametrize("helper", ["a late transfer", "the old store"])
def test_such_a_receipt_is_paid_with_help_within_the_window(fleet, helper):
    fleet.launch()
    gate = fleet.gate()
    fleet.lose_the_hub(lambda: fleet.sell(gate))
    if helper == "the old store":
        fleet.kill("gate"), fleet.freeze(), fleet.do("forget-store --lost --key shop.key"), fleet.gate("next")
        fleet.run(f"exit --hub 0 --key shop.key --receipts {fleet.store()}")
    else:
        fleet.do(f"transfer {fleet.balance('shop') - FEE} --to {fleet.keys['owner']} --key shop.key")
        fleet.freeze()
    if helper == "a late transfer":
        fleet.do(f"transfer {10 * FEE} --to {fleet.keys['shop']} --key other.key")
    assert within(60, lambda: fleet.balance("payee") == PRICE)


def test_an_instance_presents_while_the_synchronous_standby_is_down(fleet, shop, trigger):
    fleet.launch()
    standby, gate = shop.database.standby(fleet.address()), shop.start(0)
    fleet.lose_the_hub(lambda: shop.sell(gate, 1))
    if trigger:
        standby.kill()
        within(60, lambda: shop.readiness(0)[0] != 200)
    fleet.freeze()
    assert within(60, lambda: fleet.balance("payee") == PRICE)
