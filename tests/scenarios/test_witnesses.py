"""Hubs' anchors show a store to be old that neither its machine nor the ledger knows to be."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import httpx2
import pytest

from callers import Signer
from fleet import PRICE, require, until, within
from meterline import PayingTransport, Wallet, new_call_id
from test_backups import on_credit, starts
from test_copies import other_machine
from test_shared_store import status_of
from test_stores import back_up, restore

ACTIVE = "SELECT pid FROM pg_stat_activity WHERE usename = 'shop' AND state = 'active'"


def spend_credit_that_a_snapshot_has(shop):
    shop.sell(gate := shop.start(0), 2)
    shop.database.snapshot()
    shop.sell(gate, 0)
    return gate


@pytest.mark.parametrize(("replicas", "relays"), [(1, 0), (3, 0), (1, 2)])
def test_a_base_backup_that_nobody_declares_does_not_sell_spent_credit(fleet, shop, trigger, replicas, relays):
    """One of three replicas is lost meanwhile."""
    fleet.launch(replicas=replicas, relays=relays)
    gate = spend_credit_that_a_snapshot_has(shop)
    shop.kill(0)
    if replicas > 1:
        fleet.kill("hub0-0")
    if trigger:
        shop.database.roll_back()
    shop.spawn(0)
    assert shop.has_started(0) != trigger, shop.log(0)
    assert "old copy" in shop.log(0) if trigger else shop.spend_credit(gate) == 0


@pytest.mark.parametrize("replicas", [1, 3])
def test_a_copy_sells_no_spent_credit_although_its_hub_has_restarted(fleet, shop, replicas):
    """The gateway and every replica are killed as soon as the sale has been answered."""
    fleet.launch(replicas=replicas)
    spend_credit_that_a_snapshot_has(shop)
    shop.kill(0), fleet.kill(*(hub := [f"hub0-{n}" for n in range(replicas)])), fleet.start(*hub)
    until("the hub", lambda: all(map(fleet.is_ready, hub)))
    shop.database.roll_back()
    assert "a sale that it lacks" in shop.refusal()


def test_a_copy_sells_no_spent_credit_although_no_hub_answers_at_its_start(fleet, shop, trigger):
    fleet.launch()
    gate = spend_credit_that_a_snapshot_has(shop)
    shop.kill(0), fleet.kill("hub0-0")
    if trigger:
        shop.database.roll_back()
    shop.start(0)
    fleet.api.on_work = (worked := [0]).pop
    with ThreadPoolExecutor() as pool:
        status = pool.submit(status_of, shop, gate, 0)
        time.sleep(2), fleet.start("hub0-0")
        assert status.result() != 200 and worked
    assert not trigger or within(30, lambda: "a sale that it lacks" in shop.log(0)), shop.log(0)


def test_a_copy_from_before_an_orderly_stop_needs_no_witness(fleet, shop):
    fleet.launch()
    spend_credit_that_a_snapshot_has(shop)
    shop.stop(0), fleet.kill("hub0-0"), fleet.reach(fleet.height() + 2), shop.database.roll_back()
    assert "old copy" in shop.refusal()


def test_a_standby_that_lacks_only_a_dead_instances_sale_sells_nothing(fleet, shop):
    """The other instance was paused, so it has lost no commit of its own."""
    fleet.launch()
    standby = shop.database.standby(fleet.address())
    gates = [shop.start(0), shop.start(1)]
    shop.sell(gates[0], 2)
    shop.kill(1, how=signal.SIGSTOP)
    shop.database.configure("synchronous_standby_names = ''")
    until("the last commit", lambda: not shop.database.sql(ACTIVE))
    standby.kill(), shop.database.sql("SELECT pg_reload_conf()")
    shop.sell(gates[0], 0)
    shop.kill(0), shop.database.kill(), standby.start(), standby.promote()
    shop.kill(1, how=signal.SIGCONT)
    assert status_of(shop, gates[1], 0) != 200
    assert within(30, lambda: "a sale that it lacks" in shop.readiness(1)[1] + shop.log(1)), shop.log(1)


def test_no_command_reads_a_former_primary_as_current(fleet, shop):
    fleet.launch()
    alone, standby = shop.database.url(), shop.database.standby(fleet.address())
    shop.sell(gate := shop.start(0), 2)
    standby.promote()
    until("a sale", lambda: shop.buy(gate, 0)[0] == 200)
    for command in "sales --key shop.key", "statement --key shop.key", "books":
        said = fleet.run(f"{command} --receipts {alone}")
        assert said.code == 1 and "old copy" in said.err, said
    assert shop.books() == (2 * PRICE, 2 * PRICE)


def test_a_copy_from_before_a_sale_from_credit_is_not_adopted(fleet):
    fleet.launch()
    gate = fleet.gate()
    fleet.sell(gate, fleet.payment(gate, step=2 * PRICE))
    fleet.kill("gate")
    shutil.copytree(fleet.folder / "gate-data", fleet.folder / "copy-data")
    fleet.sell(fleet.gate(), on_credit(fleet, gate))
    with other_machine(fleet):
        said = fleet.run(f"adopt-store --key shop.key --receipts {fleet.store('copy')}")
    assert said.code == 1 and "a sale that it lacks" in said.err, said
    fleet.kill("gate")
    assert starts(fleet, "gate")


@pytest.mark.parametrize("store", ["a dump", "a backup without its signer"])
def test_a_backup_takes_no_used_order_that_is_dated_ahead(fleet, shop, trigger, store):
    fleet.launch()
    is_shared = store == "a dump"
    start = (lambda: shop.start(0)) if is_shared else fleet.gate
    gate = start()
    if not is_shared:
        back_up(fleet, "gate")
    shop.sell(gate, 2)
    if is_shared:
        shop.database.dump()
    call = new_call_id(int(1000 * time.time()) + 59_000 * trigger)
    fleet.sell(gate, used := shop.signer(gate).header(0, call=call))
    if is_shared:
        shop.kill(0), shop.database.restore(), shop.do("forget-store")
    else:
        fleet.kill("gate"), restore(fleet, "gate"), fleet.do("forget-store --key shop.key")
    start()
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10 * PRICE)
    with httpx2.Client(transport=PayingTransport(wallet), timeout=60) as client:
        require(client.get(f"{gate}/work").text == "work")
    status, body = fleet.buy(gate, used)
    assert status == 402 and "meterline_expired" in body, body


def test_restored_credit_waits_while_its_hub_is_down_and_none_is_lost(fleet, shop):
    fleet.launch()
    shop.sell(gate := shop.start(0), 2)
    shop.kill(0), shop.database.dump(), shop.database.restore(), shop.do("forget-store")
    shop.start(0)
    fleet.kill("hub0-0")
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(shop.buy, gate, 2)
        time.sleep(6)
        assert not answer.done()
        fleet.start("hub0-0")
        assert answer.result() == (200, "work")
    assert (shop.spend_credit(gate), int(fleet.spent())) == (0, 2 * PRICE)


def copy_of(shop):
    """Another server, on the database's snapshot."""
    spare = shop.another_database()
    spare.run("cp", "--archive", shop.database.folder / "snapshot", ".")
    shutil.copy(spare.data / "postgresql.conf", spare.folder / "snapshot")
    spare.roll_back()
    return spare


def test_anchors_leave_a_frozen_hub_whose_replicas_run_on(fleet, shop):
    fleet.launch(hubs=2, replicas=3)
    fleet.do("deposit 100000 --hub 1 --key other.key")
    shop.sell(gate := shop.start(0), 1)
    fleet.freeze(), fleet.reach(fleet.height() + 2)
    shop.database.snapshot()
    fleet.sell(gate, Signer(fleet, fleet.offer(gate), gate, "other", hub=1).header(PRICE))
    url = copy_of(shop).url()
    assert within(30, lambda: "old copy" in fleet.run(f"sales --key shop.key --receipts {url}").err)


def test_a_session_that_was_dropped_early_does_not_condemn_its_store(fleet, shop):
    """The session is dropped as after a day, with a last use that is an hour before its sale."""
    fleet.launch()
    shop.sell(shop.start(0), 2)
    shop.kill(0)
    shop.database.sql("""SET search_path = meterline; WITH idle AS (DELETE FROM session RETURNING *)
        UPDATE store SET records = records + (SELECT sum(records) FROM idle), dropped_ms = now_ms() - 3600000""")
    shop.spawn(0)
    assert shop.has_started(0), shop.log(0)


@pytest.mark.parametrize("relays", [0, 2])
def test_the_books_of_an_old_copy_are_not_given_as_current(fleet, shop, trigger, relays):
    fleet.launch(relays=relays)
    spend_credit_that_a_snapshot_has(shop)
    if trigger:
        said = fleet.run(f"books --receipts {copy_of(shop).url()}")
        assert said.code == 1 and "a sale that it lacks" in said.err and not said.out, said
    books = fleet.json(line := f"books --receipts {shop.database.url()}")
    assert (int(books["all_time"]["sales"]), books["unknown"]) == (2 * PRICE, [])
    fleet.kill(*[name for name in fleet.folders if name.startswith(("hub", "relay"))])
    assert "newest copy" in fleet.json(line)["unknown"][0]


def test_anchors_outlast_a_new_hot_key(fleet, shop):
    fleet.launch()
    for key in fleet.new_key("new"), fleet.keys["payee"]:
        fleet.do(f"transfer 50000000 --to {key} --key other.key")
    spend_credit_that_a_snapshot_has(shop)
    fleet.do("replace-key --provider 0 --new-key new.key --key payee.key")
    shop.kill(0), shutil.copy(fleet.folder / "new.key", fleet.folder / "shop.key")
    assert "a sale that it lacks" in shop.refusal(copy_of(shop).url())
    shop.sell(shop.start(0), 3)


@pytest.mark.parametrize(("freeze", "relays"), [("before", 0), ("before", 2), ("after", 3)])
def test_anchors_outlast_a_freeze_of_the_only_hub_that_has_paid(fleet, shop, freeze, relays):
    fleet.launch(hubs=2, relays=relays)
    shop.sell(gate := shop.start(0), 2), fleet.claim()
    if freeze == "before":
        fleet.freeze(), fleet.reach(fleet.height() + 2)
    shop.database.snapshot(), shop.sell(gate, 0)
    url = copy_of(shop).url()
    assert within(30, lambda: "old copy" in fleet.run(f"books --receipts {url}").err)
    shop.kill(0)
    if freeze == "after":
        fleet.freeze(), fleet.reach(fleet.height() + 2)
    shop.database.roll_back()
    assert "a sale that it lacks" in shop.refusal()


def sell_while_the_relay_is_away(fleet, shop, how):
    """Returns once the database has lost a sale of which the relay has heard nothing."""
    fleet.launch(relays=1)
    shop.sell(gate := shop.start(0), 2)
    shop.database.snapshot()
    fleet.kill("relay-0", how=how)
    shop.sell(gate, 0)
    shop.kill(0), shop.database.roll_back()


def test_a_relay_that_has_restarted_hides_no_sale(fleet, shop):
    sell_while_the_relay_is_away(fleet, shop, signal.SIGKILL)
    fleet.start("relay-0")
    until("the relay", lambda: fleet.is_ready("relay-0"))
    assert "a sale that it lacks" in fleet.run(f"books --receipts {shop.database.url()}").err
    assert "a sale that it lacks" in shop.refusal()


def test_a_relay_that_was_paused_hides_no_sale(fleet, shop, trigger):
    sell_while_the_relay_is_away(fleet, shop, signal.SIGSTOP)
    if trigger:
        fleet.kill("relay-0", how=signal.SIGCONT)
        until("the relay", lambda: fleet.is_ready("relay-0"))
    shop.spawn(0)
    assert not shop.has_started(0)


def test_accept_leaves_an_anchor(fleet, shop):
    fleet.launch()
    shop.do(f"accept {fleet.voucher(PRICE)} {fleet.request()}"), shop.database.snapshot()
    shop.do(f"accept {fleet.voucher(PRICE)} {fleet.request()}"), shop.database.roll_back()
    assert "a sale that it lacks" in shop.refusal()
