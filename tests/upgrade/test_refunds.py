"""What release 0.2.0 refunded is not refunded again after the upgrade."""

import os
import signal
import struct
import time
import zlib
from contextlib import closing

import pytest

from fleet import PRICE, require
from shop import Shop
from test_refunds_once import CALLS, CREDIT, REFUNDS, refund, release
from test_stores import back_up, restore

pytestmark = pytest.mark.skipif(os.environ["RELEASE"] == "2e0b9e42", reason="that release has no refunds")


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
    fleet.gate(settings=REFUNDS)
    fleet.reach(fleet.height() + 5)
    fleet.kill("gate"), first.rename(copy), restore(fleet, "gate")
    fleet.do("forget-store --key shop.key")
    fleet.gate(), fleet.kill("gate")
    assert release(fleet)["released"] == 0


def let_the_upgrade_have_begun_long_ago(shop):
    name, value = "memo refunds are counted", struct.pack("<?Q?", True, int(time.time() - 3 * 86400) * 1000, False)
    body = value + struct.pack("<I", zlib.crc32(struct.pack("<I", len(name)) + name.encode() + value))
    shop.database.sql(f"UPDATE meterline.record SET body = decode('{body.hex()}', 'hex') WHERE name = '{name}'")
    shop.start(1, REFUNDS), shop.fleet.reach(shop.fleet.height() + 2), shop.stop(1)


@pytest.mark.parametrize("is_days_later", [False, True])
def test_a_refund_by_the_last_old_instance_is_counted_too(fleet, is_days_later):
    with closing(Shop(fleet)) as shop:
        fleet.launch()
        shop.sell(gate := shop.start(0, REFUNDS), CALLS)
        shop.database.dump()
        for group in fleet.groups():
            fleet.upgrade(group)
        shop.start(1, REFUNDS), fleet.reach(fleet.height() + 2), shop.stop(1)
        if is_days_later:
            let_the_upgrade_have_begun_long_ago(shop)
        require(refund(fleet, gate) == CREDIT)
        shop.stop(0), shop.start(0, REFUNDS), fleet.reach(fleet.height() + 5), shop.stop(0)
        shop.database.restore(), shop.do("forget-store"), shop.start(0)
        assert fleet.json(shop.line(f"refunds --release {fleet.keys['payer']}"))["released"] == 0


@pytest.mark.xfail(reason="known bug: journal/bugs/refunds/lost-store-knew-of-a-refund.md")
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


@pytest.mark.parametrize("first", ["old", "old, with no word to the database", "new"])
def test_a_restore_beside_an_old_instance_repeats_no_refund_and_invents_none(fleet, first):
    with closing(Shop(fleet)) as shop:
        fleet.launch()
        shop.sell(gate := shop.start(0, REFUNDS), CALLS)
        if first == "old":
            shop.database.dump()
        for group in fleet.groups():
            fleet.upgrade(group)
        shop.stop(0), shop.start(0, REFUNDS)
        if first != "old":
            shop.database.dump()
        require(first == "new" or refund(fleet, gate) == CREDIT)
        shop.stop(0), shop.database.restore()
        fleet.do("forget-store --key shop.key") if "no word" in first else shop.do("forget-store")
        if first == "new":
            shop.start(1)
        new_program, fleet.program = fleet.program, fleet.old_program
        if first == "new":
            assert "use a later release" in shop.refusal()
        else:
            shop.start(0, REFUNDS)
            fleet.program = new_program
            assert fleet.json(shop.line(f"refunds --release {fleet.keys['payer']}"))["released"] == 0
