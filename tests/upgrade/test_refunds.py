"""What release 0.2.0 refunded is not refunded again after the upgrade."""

import os
import signal
from contextlib import closing

import pytest

from fleet import FEE, PRICE, require, until
from shop import Shop
from test_refunds_once import CALLS, CREDIT, refund, release
from test_stores import back_up, restore

pytestmark = pytest.mark.skipif(os.environ["RELEASE"] == "2e0b9e42", reason="that release has no refunds")
REFUNDS = 'refund_key_file = "other.key"'


@pytest.mark.parametrize("counter", ["the original", "a later backup"])
def test_a_backup_from_before_an_earlier_refund_releases_nothing(fleet, counter):
    fleet.launch()
    gate = fleet.gate(settings=REFUNDS)
    fleet.sell(gate, fleet.payment(gate, CALLS * PRICE))
    back_up(fleet, "gate")
    first = (copy := fleet.folder / "copy.receipts").rename(fleet.folder / "first")
    require(refund(fleet, gate) == CREDIT)
    fleet.kill("gate", how=signal.SIGTERM)
    back_up(fleet, "gate")
    for group in fleet.groups():
        fleet.upgrade(group)
    if counter == "a later backup":
        restore(fleet, "gate"), fleet.do("forget-store --key shop.key")
    fleet.gate()
    fleet.reach(fleet.height() + 5)
    fleet.kill("gate"), first.rename(copy), restore(fleet, "gate")
    fleet.do("forget-store --key shop.key")
    fleet.gate(), fleet.kill("gate")
    assert release(fleet)["released"] == 0


def test_an_earlier_refund_that_only_a_lost_store_knew_of_is_not_released_again(fleet):
    fleet.launch()
    gate = fleet.gate(settings=REFUNDS)
    fleet.sell(gate, fleet.payment(gate, CALLS * PRICE))
    back_up(fleet, "gate")
    require(refund(fleet, gate) == CREDIT)
    fleet.kill("gate")
    for group in fleet.groups():
        fleet.upgrade(group)
    restore(fleet, "gate"), fleet.do("forget-store --key shop.key")
    fleet.gate(), fleet.kill("gate")
    assert release(fleet)["released"] == 0


def test_a_backup_that_the_earlier_release_has_restored_releases_nothing(fleet):
    """That release noted no ancestor, so nothing leads to the ledger's count. A later restore must not forget that."""
    with closing(Shop(fleet)) as shop:
        fleet.launch()
        shop.sell(gate := shop.start(0, REFUNDS), CALLS)
        shop.database.dump()
        require(refund(fleet, gate) == CREDIT)
        shop.stop(0), shop.database.restore(), fleet.do("forget-store --key shop.key")
        shop.start(0), shop.stop(0)
        for group in fleet.groups():
            fleet.upgrade(group)
        for _ in range(2):
            shop.start(0)
            assert fleet.json(shop.line(f"refunds --release {fleet.keys['payer']}"))["released"] == 0
            assert (refund(fleet, gate), shop.credit(gate)) == (0, CREDIT)
            shop.stop(0), shop.database.dump(), shop.database.restore(), shop.do("forget-store")


@pytest.mark.parametrize("transfer", ["not begun", "under way"])
def test_a_refund_keys_balance_moves_to_the_float_and_earlier_credit_goes_back_once(fleet, transfer):
    fleet.launch()
    fleet.do(f"transfer {3 * CREDIT} --to {fleet.new_key('refund')} --key other.key")
    gate, before = fleet.gate(settings=(setting := 'refund_key_file = "refund.key"')), fleet.balance("payer")
    fleet.sell(gate, fleet.payment(gate, CALLS * PRICE))
    fleet.claim()
    if transfer == "under way":
        fleet.run(f"refund --to {gate} --key payer.key --account 0/0 --wait-s 0")
        listed = lambda: fleet.json(f"refunds --key shop.key --receipts {fleet.store()}")["refunds"]  # noqa: E731
        until("the transfer", lambda: all(it["transaction"] for it in listed()))
    fleet.kill("gate")
    for group in fleet.groups():
        fleet.upgrade(group)
    fleet.write_gate_config(settings=setting)
    said = fleet.run("gate gate.toml")
    assert said.code == 1 and "--fund all" in said.err, said
    fleet.do("float --provider 0 --fund all --key refund.key")
    refund(fleet, fleet.gate())
    assert (fleet.balance("payer"), fleet.balance("refund")) == (before + CREDIT - FEE, 0)
    assert fleet.json(f"refunds --key shop.key --receipts {fleet.store()}")["refunds"] == []
    fleet.sell(gate)
