"""No copy of a store refunds credit that another has refunded, whether or not its provider knows that it is one."""

import json
import shutil
import signal
from pathlib import Path

import pytest

from file_systems import records_in
from fleet import FEE, PRICE, require, until
from test_backups import starts
from test_stores import back_up, restore

CALLS = 801
CREDIT = (CALLS - 1) * PRICE


def refund(fleet, gate):
    return fleet.json(f"refund --to {gate} --key payer.key --account 0/0")["refunded"]


def assert_refuses_to_refund(fleet, name, gate):
    """The gateway must find that it has an old copy, at its start or at the latest before it pays."""
    before = fleet.balance("payer")
    until("the gateway", lambda: "old copy" in fleet.log(name) or "listening on" in fleet.log(name))
    if "listening on" in fleet.log(name):
        fleet.run(f"refund --to {gate} --key payer.key --account 0/0 --wait-s 0")
    until("the refund's end", lambda: "old copy" in fleet.log(name) or fleet.balance("payer") > before)
    fleet.reach(fleet.height() + 2)
    assert fleet.balance("payer") == before


@pytest.mark.parametrize("copy", ["a base backup", "a standby that lagged"])
def test_a_copy_of_a_database_does_not_refund_again(fleet, shop, copy):
    fleet.launch()
    database, url = shop.database, shop.database.url()
    shop.sell(gate := shop.start(0), CALLS)
    if copy == "a base backup":
        database.snapshot()
    else:
        standby = database.standby(fleet.address(), is_synchronous=False)
        standby.promote()
        url = url.replace(database.address, standby.address)
    require(refund(fleet, gate) == CREDIT)
    shop.kill(0)
    if copy == "a base backup":
        database.roll_back()
    shop.spawn(1, "", url)
    assert_refuses_to_refund(fleet, shop.names[1], f"http://{fleet.host}:8403")


@pytest.mark.parametrize("first", ["is asked", "is idle", "is asked at the same time"])
def test_two_primaries_refund_once_and_the_busier_goes_on(fleet, shop, first):
    fleet.launch()
    shop.sell(gate := shop.start(0), CALLS)
    shop.await_last_anchor()
    first_url = shop.database.url()
    standby, before = shop.database.standby(fleet.address(), is_synchronous=False), fleet.balance("payer")
    standby.promote()
    second = shop.start(1, url=(url := first_url.replace(shop.database.address, standby.address)))
    for _ in range(30):
        shop.sell(second, 0)
    if first == "is idle":
        shop.kill(0), shop.spawn(0, "refund_after_s = 1", first_url)
        until("the first's end", lambda: "old copy" in fleet.log(shop.names[0]) or fleet.balance("payer") > before)
    if first == "is asked":
        fleet.run(f"refund --to {gate} --key payer.key --account 0/0 --wait-s 0")
        until("the first's end", lambda: "old copy" in fleet.log(shop.names[0]) or fleet.balance("payer") > before)
    for asked in [gate, second] if first == "is asked at the same time" else [second]:
        fleet.run(f"refund --to {asked} --key payer.key --account 0/0 --wait-s 0")
    until("the refund", lambda: fleet.balance("payer") > before)
    ask = lambda at: fleet.run(f"refund --to {at} --key payer.key --account 0/0 --json")  # noqa: E731
    until("the first's answer or end", lambda: ask(gate).code == 0 or "old copy" in fleet.log(shop.names[0]))
    assert json.loads(ask(second).out)["credit"] == 0
    assert fleet.balance("payer") - before == CREDIT - 30 * PRICE - FEE
    shop.kill(0, 1)
    shop.sell(shop.start(1, url=url), 2 * CALLS)
    assert refund(fleet, second) == CREDIT


def test_the_providers_word_releases_no_credit_that_was_refunded(fleet):
    fleet.launch()
    gate = fleet.gate()
    fleet.sell(gate, fleet.payment(gate, CALLS * PRICE))
    back_up(fleet, "gate")
    require(refund(fleet, gate) == CREDIT)
    fleet.kill("gate"), restore(fleet, "gate")
    fleet.do("forget-store --key shop.key")
    fleet.gate(), fleet.kill("gate")
    assert (release(fleet)["released"], refund(fleet, fleet.gate())) == (0, 0)


def release(fleet, name="gate"):
    return fleet.json(f"refunds --key shop.key --receipts {fleet.store(name)} --release {fleet.keys['payer']}")


def test_a_backup_refunds_whatever_an_unrelated_store_did_and_its_original_does_not_again(fleet):
    fleet.launch()
    gate, before = fleet.gate("unrelated"), fleet.balance("payer")
    fleet.sell(gate, fleet.payment(gate, CALLS * PRICE))
    require(refund(fleet, gate) == CREDIT)
    fleet.kill("unrelated"), fleet.do("forget-store --key shop.key")
    fleet.sell(fleet.gate(), fleet.payment(gate, CALLS * PRICE))
    back_up(fleet, "gate"), fleet.kill("gate")
    (spare := fleet.folder / "spare-data" / fleet.store().parent.name).mkdir(parents=True)
    shutil.copy(fleet.folder / "copy.receipts", spare / "provider.receipts")
    fleet.do("forget-store --key shop.key"), fleet.gate("spare"), fleet.kill("spare")
    # With the call that the lost store's last voucher bought.
    assert release(fleet, "spare")["released"] == CREDIT + PRICE
    assert refund(fleet, fleet.gate("spare")) == CREDIT + PRICE
    fleet.kill("spare"), fleet.do("forget-store --key shop.key")
    assert refund(fleet, fleet.gate()) == 0
    assert fleet.balance("payer") - before == 2 * (CREDIT - FEE) + PRICE


def test_a_copy_from_before_a_refund_of_idle_credit_does_not_sell_it(fleet, shop):
    fleet.launch()
    shop.sell(shop.start(0), CALLS)
    shop.stop(0), shop.database.snapshot()
    before = fleet.balance("payer")
    shop.start(0, "refund_after_s = 1")
    until("the refund", lambda: fleet.balance("payer") > before)
    shop.kill(0), shop.database.roll_back(), shop.spawn(0)
    assert not shop.has_started(0)


def refund_and_restore_the_machine(fleet):
    fleet.launch()
    gate = fleet.gate()
    fleet.sell(gate, fleet.payment(gate, CALLS * PRICE))
    fleet.kill("gate", how=signal.SIGTERM)
    shutil.copytree(data := fleet.folder / "gate-data", snapshot := fleet.folder / "snapshot")
    records = {
        file: file.read_bytes()
        for place in ("/dev/shm", "/var/tmp")
        for file, folder in records_in(Path(place))
        if folder.is_relative_to(data.resolve())
    }
    require(refund(fleet, fleet.gate()) == CREDIT)
    fleet.kill("gate")
    shutil.rmtree(data)
    snapshot.rename(data)
    for file, content in records.items():
        file.write_bytes(content)
    return gate


def test_a_machine_that_is_restored_with_its_file_does_not_refund_again(fleet):
    gate = refund_and_restore_the_machine(fleet)
    fleet.spawn("restored", "gate gate.toml")
    assert_refuses_to_refund(fleet, "restored", gate)
    assert "the ledger shows" in fleet.log("restored")


@pytest.mark.parametrize("is_backup", [True, False])
def test_a_forgotten_database_whose_server_has_restarted_is_a_backup_unless_it_is_adopted(fleet, shop, is_backup):
    """The ledger has no position that could tell."""
    fleet.launch()
    shop.sell(gate := shop.start(0), CALLS + 1)
    shop.database.snapshot()
    fleet.sell(gate, used := shop.signer(gate).header(0))
    shop.kill(0), shop.database.kill()
    (shop.database.roll_back if is_backup else shop.database.start)()
    shop.do("forget-store")
    if not is_backup:
        shop.do("adopt-store")
    shop.start(0)
    assert (fleet.buy(gate, used)[0], refund(fleet, gate)) == (402, 0 if is_backup else CREDIT)


def test_a_machines_snapshot_that_is_named_after_another_store_does_not_refund_again(fleet, trigger):
    """Trigger: its file is named as it is. Else a backup of it."""
    refund_and_restore_the_machine(fleet)
    fleet.do("forget-store --key shop.key")
    fleet.gate("next"), fleet.kill("next")
    if not trigger:
        back_up(fleet, "gate"), restore(fleet, "gate")
    fleet.do("forget-store --key shop.key")
    if trigger:
        assert not starts(fleet, "gate") and "a sale that it lacks" in fleet.log("gate"), fleet.log("gate")
    else:
        assert refund(fleet, fleet.gate()) == 0


def test_a_restored_database_that_had_refunded_refunds_new_credit(fleet, shop):
    fleet.launch()
    shop.sell(gate := shop.start(0), CALLS)
    for total in range(1, 31):
        shop.sell(gate, CALLS + total)
    require(refund(fleet, gate) == CREDIT)
    shop.kill(0), shop.database.dump(), shop.database.restore()
    shop.do("forget-store")
    shop.sell(shop.start(0), 2 * CALLS + 30)
    assert refund(fleet, gate) == CREDIT


@pytest.mark.parametrize("is_adopted", [False, True])
def test_a_forgotten_database_of_the_earlier_release_refunds_only_if_it_is_adopted(fleet, shop, is_adopted):
    fleet.launch()
    shop.sell(shop.start(0), CALLS)
    shop.database.sql("DELETE FROM meterline.record WHERE name = 'server run'")
    shop.start(1), shop.kill(0, 1)
    shop.do("forget-store")
    if is_adopted:
        shop.do("adopt-store")
    assert refund(fleet, shop.start(0)) == CREDIT * is_adopted
