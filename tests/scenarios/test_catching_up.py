"""A store that is empty or behind takes its payers' credit from their hubs, and the provider's loss has a bound."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from callers import Signer
from fleet import PRICE, VALIDATORS, until
from meterline import new_call_id
from test_stores import back_up, restore


def start_anew(fleet, shop, store):
    fleet.do("forget-store --lost --key shop.key")
    return fleet.gate("next") if store == "file" else shop.start(0)


# known limit: journal/bugs/refunds/lost-folder-loses-credit.md
@pytest.mark.parametrize("store", ["file", "database"])
def test_credit_outlasts_the_loss_of_a_folder_and_the_provider_loses_only_the_last_credit(fleet, shop, store):
    """The payer pays for five calls, and has two. No hub knows of the second, which its last voucher bought."""
    fleet.launch()
    shop.sell(gate := fleet.gate(), 1)
    lost = shop.signer(gate).header(5 * PRICE, call=new_call_id())
    fleet.sell(gate, lost)
    fleet.kill("gate")
    gate = start_anew(fleet, shop, store)
    assert "meterline_expired" in fleet.buy(gate, lost)[1]
    with ThreadPoolExecutor() as pool:
        assert set(pool.map(shop.credit, [gate] * 4)) == {4 * PRICE}

    # A restart is exact.
    shop.sell(gate, 5)
    fleet.kill("next") if store == "file" else shop.kill(0)
    gate = fleet.gate("next") if store == "file" else shop.start(0)
    assert (shop.spend_credit(gate), int(fleet.spent())) == (3, 5 * PRICE)


def test_a_backup_gets_the_credit_of_the_last_voucher_in_place_of_its_own(fleet, shop):
    fleet.launch()
    fleet.do("deposit 100000 --hub 0 --key other.key")
    shop.sell(gate := fleet.gate(), 4)
    shop.sell(gate, 2, "other")
    back_up(fleet, "gate")
    assert shop.spend_credit(gate) == 3
    shop.sell(gate, 5), shop.sell(gate, 9, "other")
    fleet.kill("gate"), restore(fleet, "gate"), fleet.do("forget-store --lost --key shop.key")
    gate = fleet.gate()
    assert [shop.credit(gate, it) for it in ("payer", "other")] == [PRICE, 8 * PRICE]


def test_no_credit_is_given_or_overwritten_until_a_root_holds_its_payment(fleet, shop):
    fleet.launch()
    shop.sell(old := fleet.gate(), 1)
    fleet.kill(*VALIDATORS)
    shop.sell(old, 5)
    fleet.kill("gate")
    gate = start_anew(fleet, shop, "file")
    assert "meterline_busy" in shop.buy(gate, 6)[1]
    fleet.start(*VALIDATORS)
    until("a root", lambda: shop.buy(gate, 0)[0] == 200)
    assert (shop.spend_credit(gate), int(fleet.spent())) == (3, 5 * PRICE)


def test_credit_of_an_account_that_its_payer_has_left_comes_back_with_the_new_ones(fleet, shop):
    fleet.launch(hubs=2)
    shop.sell(gate := fleet.gate(), 5)
    fleet.do("move --to 1 --key payer.key")
    moved = Signer(fleet, fleet.offer(gate), gate, "payer", hub=1)
    fleet.sell(gate, moved.header(1))
    fleet.kill("gate")
    gate = start_anew(fleet, shop, "file")
    sales = [fleet.buy(gate, moved.header(1, seq=0))[0] for _ in range(6)]
    assert sales == [200] * 5 + [402], "the first account's last credit"


# known limit: journal/bugs/refunds/lost-folder-loses-credit.md
def test_a_lost_folder_and_a_frozen_hub_cost_a_payer_only_its_credit_and_the_provider_nothing(fleet, shop):
    fleet.launch()
    shop.sell(fleet.gate(), 3), shop.require_rooted(3)
    fleet.kill("gate"), fleet.freeze()
    assert shop.spend_credit(start_anew(fleet, shop, "file")) <= 3
    assert fleet.earned() == 3 * PRICE


@pytest.mark.xfail(reason="known bug: journal/bugs/refunds/lost-folder-loses-credit.md")
def test_credit_outlasts_the_loss_of_a_folder(fleet, shop, trigger):
    """Trigger: the folder is lost. The call that the last voucher bought is then given again."""
    fleet.launch()
    shop.sell(fleet.gate(), 3)
    fleet.kill("gate")
    assert shop.spend_credit(start_anew(fleet, shop, "file") if trigger else fleet.gate()) == 2
