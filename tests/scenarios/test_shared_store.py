"""A shared store that is down, full, damaged or old takes no payment, and an operator can go on from a backup."""

import os
import shutil
import socket
import struct
import subprocess
import time
from contextlib import suppress
from itertools import count

import pytest

from disks import mount
from fleet import PRICE, SHORT_WINDOW, VALIDATORS, require, until, within
from meterline import new_call_id
from proxies import OnThread
from servers import PASSWORD
from tcp_proxy import Stream


def status_of(shop, gate, total):
    with suppress(OSError):
        return shop.buy(gate, total)[0]


def sell_with_credit(shop, settings=""):
    """Two instances, and a payer that has paid for three calls and had two."""
    gates = [shop.start(0, settings), shop.start(1, settings)]
    shop.sell(gates[0], 1), shop.sell(gates[1], 3)
    return gates


@pytest.mark.parametrize("fault", ["crashed", "silent", "without its standby"])
def test_a_store_that_is_down_takes_no_payment_and_loses_none(fleet, shop, fault):
    fleet.launch()
    database = shop.database
    standby = database.standby(fleet.address())
    begin, end, words = {
        "crashed": (database.kill, database.start, "refused"),
        "silent": (database.pause, database.resume, "no answer"),
        "without its standby": (standby.kill, standby.start, "standby"),
    }[fault]
    gates = sell_with_credit(shop)
    begin()
    for n, total in enumerate([4, 0]):
        status, body = shop.buy(gates[n], total)
        assert status == 503 and "meterline_busy" in body, body
        assert shop.readiness(n)[0] == 503
        assert within(30, lambda: words in shop.readiness(n)[1] + shop.log(n)), shop.log(n)  # noqa: B023
    assert int(fleet.spent()) == 3 * PRICE
    end()
    until("the instances", lambda: shop.readiness(0)[0] == shop.readiness(1)[0] == 200)
    assert within(30, lambda: shop.buy(gates[0], 0)[0] == 200)
    shop.sell(gates[1], 4)
    assert shop.books() == (4 * PRICE, 4 * PRICE)


def test_a_store_whose_disk_is_full_takes_no_more_payments_and_loses_none(fleet, shop):
    """The log is on another disk, or the server would simply crash."""
    fleet.launch()
    database, data = shop.database, shop.database.data
    database.snapshot()
    database.kill()
    mount("-t", "tmpfs", "-o", "size=100m", "none", data)
    try:
        subprocess.run(["cp", "-aT", database.folder / "snapshot", data], check=True)
        shutil.rmtree(data / "pg_wal")
        (data / "pg_wal").symlink_to(database.folder / "snapshot/pg_wal")
        database.start()
        shop.sell(gate := shop.start(0), 1)
        subprocess.run(["cp", "/dev/zero", data / "filler"], capture_output=True)
        total = next(total for total in range(2, 4000) if shop.buy(gate, total)[0] != 200)
        paid = fleet.spent()
        for more in range(1, 11):
            time.sleep(0.3)
            assert (shop.buy(gate, total + more)[0], shop.readiness(0)[0]) == (503, 503)
        assert fleet.spent() == paid and "No space left" in shop.log(0)
        (data / "filler").unlink()
        database.kill(), database.start()
        assert within(30, lambda: shop.books()[0] == int(paid) and shop.readiness(0)[0] == 200)
        shop.sell(gate, total + 1)
    finally:
        database.kill()
        subprocess.run(["umount", "--lazy", data], check=True)


@pytest.mark.parametrize(
    ("table", "change"),
    [("hub", "total = 0"), ("sale", "charged = charged + 1")],
)
def test_a_damaged_row_stops_every_instance_until_a_backup_is_restored(fleet, shop, table, change):
    fleet.launch()
    gates = sell_with_credit(shop)
    shop.database.dump()
    shop.database.sql(f"UPDATE meterline.{table} SET {change}")
    assert "damaged" in shop.run("sales").err
    for n in 0, 1:
        assert within(30, lambda: f"`{table}`" in shop.log(n)), shop.log(n)  # noqa: B023
        assert status_of(shop, gates[n], 4) != 200
    assert "damaged" in shop.refusal()
    assert int(fleet.spent()) == 3 * PRICE
    shop.kill(0, 1)
    shop.database.restore()
    shop.do("forget-store")
    assert shop.spend_credit(shop.start(0)) == 1


@pytest.mark.parametrize("how", ["dump", "snapshot", "snapshot, with no instance running", "lagging standby"])
def test_a_store_that_has_gone_back_sells_nothing_until_it_is_forgotten(fleet, shop, how):
    """It then keeps to the cap, takes no used order, and gives a later lost answer its credit."""
    fleet.launch(SHORT_WINDOW)
    proxy, database, cap = fleet.proxy_hub(), shop.database, f"cap = {4 * PRICE}"
    standby = database.standby(fleet.address(), is_synchronous=False) if "standby" in how else None
    gates = sell_with_credit(shop, cap)
    fleet.claim()
    (standby.kill if standby else database.dump if how == "dump" else database.snapshot)()
    fleet.sell(gates[0], used := shop.signer(gates[0]).header(0))
    for total in range(4, 10):
        until("a sale", lambda: shop.buy(gates[1], total)[0] == 200)  # noqa: B023
    if "no instance" in how:
        shop.stop(1, 0)
    if standby:
        database.kill(), standby.start(), standby.promote()
    else:
        (database.restore if how == "dump" else database.roll_back)()
    if "no instance" not in how:
        assert [status_of(shop, gate, total) for gate in gates for total in (0, 10)] == [503] * 4
        assert within(30, lambda: "forget-store" in shop.readiness(0)[1] + shop.log(0)), shop.log(0)
    assert "old copy" in (said := shop.refusal()) and "forget-store" in said, said
    assert int(fleet.spent()) == 9 * PRICE

    shop.kill(0, 1)
    shop.do("forget-store")
    shop.spawn(0, cap), shop.spawn(1, cap)
    assert shop.has_started(0) and shop.has_started(1)
    assert fleet.buy(gates[0], used)[0] == 402
    assert shop.spend_credit(gates[1]) == 1, "the backup's credit"
    assert [shop.buy(gates[0], 9)[0] for _ in range(2)] == [200, 402], "the last voucher's credit, and no lost step"
    assert (said := shop.run("statement")).code == 0, said
    fleet.kill(*VALIDATORS)
    assert [shop.buy(gates[total % 2], total)[0] for total in range(10, 15)] == [200] * 4 + [503]
    fleet.start(*VALIDATORS)
    until("a sale", lambda: shop.buy(gates[0], 14)[0] == 200)
    shop.lose_an_answer(proxy, gates[0], 15)
    shop.require_rooted(15)
    fleet.freeze()
    assert within(70, lambda: shop.books()[0] == 9 * PRICE), shop.books()


@pytest.mark.parametrize("old_primary", ["runs on", "comes back"])
def test_nothing_is_read_from_a_former_primary(fleet, shop, old_primary):
    fleet.launch(SHORT_WINDOW)
    standby, call = shop.database.standby(fleet.address()), new_call_id()
    shop.sell(gate := shop.start(0), 1)
    fleet.claim()
    if old_primary == "comes back":
        shop.database.kill(), standby.promote(), shop.database.start()
    else:
        standby.promote()

    def sell():
        for seq in 1, 2:
            payment = shop.signer(gate).header(2 * PRICE, call=call, seq=seq)
            assert within(10, lambda: fleet.buy(gate, payment) == (200, "work"))  # noqa: B023

    fleet.lose_the_hub(sell)
    fleet.freeze()
    assert within(30, lambda: fleet.balance("payee") == 2 * PRICE)


def test_a_trial_of_a_backup_is_refused_and_does_no_harm(fleet, shop):
    fleet.launch()
    gates, spare = sell_with_credit(shop), shop.another_database()
    shop.await_last_anchor(), shop.database.dump()
    shutil.copy(shop.database.folder / "backup.dump", spare.folder)
    spare.restore()
    assert "forget-store" in shop.refusal(spare.url())
    assert fleet.do(f"sales --key shop.key --receipts {spare.url()}") == shop.do("sales")
    shop.stop(0, 1)
    assert shop.spend_credit(shop.start(0)) == 1
    shop.sell(gates[0], 4)
    fleet.claim()
    assert (said := shop.run("statement")).code == 0, said


@pytest.mark.parametrize("is_newest", [True, False])
def test_a_store_that_has_moved_is_adopted_only_if_it_is_the_newest(fleet, shop, is_newest):
    """It has credit and a lost answer. The copy that is left behind sells nothing."""
    fleet.launch()
    proxy, old, new = fleet.proxy_hub(), shop.database, shop.another_database()
    gates = sell_with_credit(shop)
    if not is_newest:
        old.dump()
    shop.lose_an_answer(proxy, gates[0], 4)
    shop.kill(0)
    shop.stop(1)
    proxy.mutes_after = None
    if is_newest:
        old.dump()
    shutil.copy(old.folder / "backup.dump", new.folder)
    new.restore()
    said = fleet.run(f"adopt-store --key shop.key --receipts {new.url()}")
    assert (said.code == 0) == is_newest, said
    shop.database, left = (new, old) if is_newest else (old, new)
    assert "old copy" in shop.refusal(left.url())
    gate = shop.start(0)
    assert within(45, lambda: shop.books()[0] == 4 * PRICE), shop.books()
    assert within(30, lambda: shop.database.sql("SELECT count(instance) FROM meterline.call") == "0")
    assert shop.spend_credit(gate) == 2
    fleet.claim()
    fleet.freeze()
    assert (said := shop.run("exit --hub 0")).code == 0, said


def test_an_old_copy_still_presents_its_receipts(fleet, shop):
    fleet.launch(SHORT_WINDOW)
    gate = shop.start(0)
    fleet.lose_the_hub(lambda: fleet.sell(gate))
    shop.kill(0)
    shop.database.dump()
    shop.database.restore()
    fleet.freeze()
    said = shop.run("exit --hub 0")
    assert said.code == 1 and "old copy" in said.err, said
    assert fleet.balance("payee") == PRICE


def test_an_empty_database_is_refused_and_after_forget_store_doubts_no_hub_that_has_paid(fleet, shop):
    fleet.launch(SHORT_WINDOW, hubs=2)
    gate = shop.start(0)
    fleet.sell(gate)
    fleet.claim()
    fleet.lose_the_hub(lambda: fleet.sell(gate))
    fleet.reach(fleet.freeze() + 5)
    require(fleet.balance("payee") == 2 * PRICE, "not all was paid")
    shop.stop(0)
    shop.database.empty()
    assert "forget-store" in shop.refusal()
    assert not shop.database.sql("SELECT tablename FROM pg_tables WHERE schemaname = 'meterline'")
    fleet.do("forget-store --key shop.key")
    shop.start(0)
    said = [shop.run(command) for command in ("statement", "claim --wait")]
    assert [it.code for it in said] == [0, 0], [*map(str, said)]


def test_an_instance_waits_for_a_server_that_fails_each_login_as_on_a_full_disk(fleet, shop):
    fleet.launch()
    error = b"SFATAL\0CXX000\0Mcould not write init file\0\0"
    with socket.create_server((fleet.host, 8499)) as server:
        server.settimeout(60)
        shop.spawn(0, url=f"postgres://shop@{fleet.host}:8499/shop?sslmode=disable")
        for _ in range(3):
            with server.accept()[0] as link, suppress(OSError):
                link.recv(4096), link.sendall(b"E" + struct.pack(">I", 4 + len(error)) + error), link.recv(4096)
        assert not shop.has_ended(0), shop.log(0)


def test_a_store_of_a_later_format_is_refused(fleet, shop):
    fleet.launch()
    shop.start(0)
    shop.database.sql("UPDATE meterline.store SET format = 1000")
    assert "format 1000" in shop.refusal()


def test_the_password_can_come_from_the_environment_and_is_never_shown(fleet, shop):
    fleet.launch()
    environment = os.environ | {"PGPASSWORD": PASSWORD, "RUST_LOG": "debug"}
    fleet.sell(shop.start(0, url=shop.database.url(password=None), env=environment))
    wrong = shop.database.url("wrong-password")
    said = [shop.refusal(wrong, env=environment), fleet.run(f"sales --key shop.key --receipts {wrong}").err]
    assert all("password authentication failed" in it for it in said), said
    for mistake in f"{wrong}?sslmod=require", wrong.replace("postgres:", "postgress:"):
        said += [shop.refusal(mistake), fleet.run(f"sales --key shop.key --receipts {mistake}").err]
    assert not [it for it in [*said, shop.log(0)] if "wrong-password" in it or PASSWORD in it]


def test_another_providers_key_is_refused(fleet, shop):
    fleet.launch()
    shop.sell(gate := shop.start(0), 2)
    fleet.do(f"register --key other.key --payee {fleet.keys['other']}")
    for command in "sales", "statement", "adopt-store":
        said = fleet.run(f"{command} --key other.key --receipts {shop.database.url()}")
        assert said.code != 0 and "provider 0" in said.err, said
    assert shop.spend_credit(gate) == 1


def test_every_instance_stops_selling_once_another_store_is_named(fleet, shop):
    fleet.launch()
    gates = sell_with_credit(shop)
    fleet.claim()
    fleet.do("forget-store --key shop.key")
    shop.start(2, url=shop.another_database().url())
    totals = count(4)
    for gate in gates:
        assert within(180, lambda: status_of(shop, gate, next(totals)) in (503, None)), shop.log(0)  # noqa: B023
    assert [status_of(shop, gate, 0) == 200 for gate in gates] == [False, False]


class FailsAtTheSweep(OnThread):
    """The database is lost when it is first asked for dead instances' calls, and until `is_down` is cleared."""

    has_failed = is_down = False

    def on_read(self, stream: Stream) -> None:
        if not self.has_failed and b"FROM call WHERE deadline_ms" in stream.held:
            self.has_failed = self.is_down = True
        if self.is_down:
            raise EOFError

    def on_end(self, stream: Stream) -> None:
        stream.connection.close()


def test_an_instance_outlasts_an_outage_that_begins_in_the_last_step_of_its_start(fleet, shop):
    fleet.launch()
    fleet.start_api()
    proxy = FailsAtTheSweep(fleet.address(), shop.database.address)
    shop.spawn(0, url=shop.database.url().replace(shop.database.address, proxy.address))
    until("the outage", lambda: "the store is unavailable" in shop.log(0))
    proxy.is_down = False
    assert shop.has_started(0), shop.log(0)
    fleet.sell(f"http://{fleet.host}:8402")
