"""Of two copies of a store, only one spends credit without a voucher, and what that leaves is bounded."""

import shutil
import signal
import time
from contextlib import suppress
from http.client import HTTPException

import pytest

from callers import Signer
from fleet import PRICE, until, within
from test_backups import on_credit, starts
from test_copies import other_machine
from test_shared_store import status_of
from test_witnesses import copy_of

LIMIT = pytest.mark.xfail(reason="known bug: journal/bugs/refunds/old-copy-with-no-witness.md")


def copy_a_gateway_with_credit(fleet, shop):
    fleet.launch()
    shop.sell(gate := fleet.gate(), 3)
    fleet.kill("gate", how=signal.SIGTERM)
    shutil.copytree(fleet.folder / "gate-data", fleet.folder / "copy-data")
    fleet.write_gate_config("copy")
    return gate


def test_an_old_copy_in_a_new_container_is_refused(fleet, shop):
    gate = copy_a_gateway_with_credit(fleet, shop)
    fleet.gate(), shop.sell(gate, 0), fleet.kill("gate")
    with other_machine(fleet):
        assert not starts(fleet, "copy") and "a sale that it lacks" in fleet.log("copy"), fleet.log("copy")
    assert shop.spend_credit(fleet.gate()) == 1


def test_a_store_in_a_new_container_needs_the_word_of_its_hub(fleet, shop):
    gate = copy_a_gateway_with_credit(fleet, shop)
    fleet.kill("hub0-0")
    with other_machine(fleet):
        assert not starts(fleet, "copy") and "adopt-store" in fleet.log("copy"), fleet.log("copy")
        fleet.start("hub0-0")
        until("the hub", lambda: fleet.is_ready("hub0-0"))
        assert starts(fleet, "copy"), fleet.log("copy")
    assert shop.spend_credit(gate) == 2


def test_of_a_running_gateway_and_its_twin_only_the_first_to_sell_goes_on(fleet, shop):
    gate = copy_a_gateway_with_credit(fleet, shop)
    fleet.gate()
    with other_machine(fleet):
        twin = fleet.gate("copy", 8403)
    fleet.sell(twin, on_credit(fleet, twin))
    assert status_of(shop, gate, 0) != 200
    assert within(30, lambda: "a sale that it lacks" in fleet.log("gate")), fleet.log("gate")
    assert shop.spend_credit(twin) == 1


def test_adopting_a_copy_of_a_servers_files_stops_the_source(fleet, shop):
    fleet.launch()
    shop.sell(shop.start(0), 3)
    shop.stop(0), shop.database.snapshot()
    url, source = copy_of(shop).url(), shop.start(0)
    adopt = f"adopt-store --key shop.key --receipts {url}"
    fleet.kill("hub0-0")
    assert (said := fleet.run(adopt)).code == 1 and "may still sell" in said.err, said
    fleet.start("hub0-0")
    until("the hub", lambda: fleet.is_ready("hub0-0"))
    fleet.do(adopt)
    assert status_of(shop, source, 0) != 200
    assert within(30, lambda: "a sale that it lacks" in shop.log(0)), shop.log(0)
    assert shop.spend_credit(shop.start(1, url=url)) == 2


def test_a_sale_at_a_signers_second_hub_stops_a_copy_that_knows_only_its_first(fleet, shop):
    """The copy is running already, so it asks no hub but the one at which it sells."""
    fleet.launch(hubs=2)
    account = fleet.json("deposit 100000 --hub 1 --key payer.key")["account"]
    shop.sell(shop.start(0), 2)
    shop.stop(0), shop.database.snapshot()
    url = copy_of(shop).url()
    gate, twin = shop.start(0), shop.start(1, url=url)
    assert account == "1/0"
    fleet.sell(gate, Signer(fleet, fleet.offer(gate), gate, "payer", hub=1).header(1))
    shop.stop(0)
    assert status_of(shop, twin, 0) != 200


def test_sales_with_vouchers_share_an_anchor_a_second(fleet, shop):
    fleet.launch()
    gate = shop.start(0)
    steps = lambda: int(shop.database.sql("SELECT version FROM meterline.record WHERE name = 'history'"))  # noqa: E731
    before, began = steps(), time.monotonic()
    for total in range(1, 61):
        shop.sell(gate, total)
    assert within(30, lambda: steps() > before)
    assert steps() - before <= 1 + time.monotonic() - began


def test_a_database_whose_history_is_damaged_goes_on_as_a_backup_of_itself(fleet, shop):
    fleet.launch()
    shop.sell(shop.start(0), 3)
    shop.kill(0)
    shop.database.sql("UPDATE meterline.record SET body = body || 'x' WHERE name = 'history'")
    assert "repair-store" in shop.refusal() and "forget-store" in shop.do("repair-store")
    shop.do("forget-store")
    assert shop.spend_credit(shop.start(0)) == 2


def calls_beyond_those_paid_after_a_copy_in_mid_call(fleet, shop, trigger):
    """Five are paid. The copy is made during the third, and the hub is down from then until the rollback."""
    fleet.launch()
    shop.sell(gate := shop.start(0), 5), shop.sell(gate, 0)
    fleet.api.on_work = lambda: (fleet.kill("hub0-0"), shop.database.snapshot())
    shop.sell(gate, 0)
    fleet.api.on_work = lambda: None
    shop.kill(0), fleet.start("hub0-0")
    until("the hub", lambda: fleet.is_ready("hub0-0"))
    if trigger:
        shop.database.roll_back()
    shop.start(0)
    until("the dead call", lambda: shop.database.sql("SELECT count(instance) FROM meterline.call") == "0")
    return 3 + shop.spend_credit(gate) - 5


def calls_beyond_those_paid_after_a_freeze(fleet, shop, trigger):
    """Three are paid, and the copy has credit for two. Their anchors are lost with the only hub."""
    fleet.launch()
    shop.sell(gate := shop.start(0), 3), fleet.claim()
    shop.database.snapshot()
    assert shop.spend_credit(gate) == 2
    shop.kill(0), fleet.freeze(), fleet.kill("hub0-0")
    if trigger:
        shop.database.roll_back()
    return shop.spend_credit(shop.start(0))


@LIMIT
def test_a_copy_from_the_middle_of_a_call_sells_no_spent_credit(fleet, shop, trigger):
    assert calls_beyond_those_paid_after_a_copy_in_mid_call(fleet, shop, trigger) == 0


# known limit: journal/bugs/refunds/old-copy-with-no-witness.md
def test_a_copy_from_the_middle_of_a_call_sells_only_that_calls_price_again(fleet, shop):
    assert 0 <= calls_beyond_those_paid_after_a_copy_in_mid_call(fleet, shop, True) <= 1
    assert int(fleet.spent()) == 5 * PRICE


# known limit: journal/bugs/refunds/old-copy-with-no-witness.md
def test_a_copy_whose_hubs_have_all_frozen_sells_only_its_own_credit_again(fleet, shop):
    assert calls_beyond_those_paid_after_a_freeze(fleet, shop, True) <= 2
    assert fleet.earned() == 3 * PRICE


# known limit: journal/bugs/refunds/old-copy-with-no-witness.md
def test_a_running_copy_that_was_overtaken_sells_for_vouchers_only_until_its_next_anchor(fleet, shop):
    """It has had an anchor taken, so its first such sale waits for none. That sale alone then stops it."""
    fleet.launch()
    shop.sell(source := shop.start(0), 4)
    shop.await_last_anchor(), shop.database.snapshot()
    assert shop.spend_credit(shop.start(1, url=copy_of(shop).url())) == 3
    signer, worked = shop.signer(source), []
    fleet.api.on_work = lambda: worked.append(True)
    for more in 1, 2:
        with suppress(OSError, HTTPException):
            fleet.buy(source, signer.header(4 * PRICE + more, seq=0))
        assert within(30, lambda: "a sale that it lacks" in shop.log(0)), shop.log(0)
    assert len(worked) <= 1
