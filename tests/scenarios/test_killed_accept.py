"""An `accept` that is killed before its verdict."""

import json
import os
import signal
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from fcntl import F_GETPIPE_SZ, fcntl

import pytest

from fleet import PRICE, require, until
from test_instances import shorten_the_horizon


def hold_after_the_charge(fleet, proxy, line):
    proxy.mutes_after = 3
    fleet.spawn("accept", line)
    until("the charge", lambda: f"earned={PRICE}" in fleet.log("hub0-0"))


def end_after_the_charge(fleet, proxy, line, how=signal.SIGKILL):
    hold_after_the_charge(fleet, proxy, line)
    fleet.kill("accept", how=how)
    proxy.mutes_after = None


def test_accept_sends_nothing_without_a_request_id(fleet):
    fleet.launch()
    said = fleet.run(f"accept {fleet.voucher(PRICE)} --key shop.key")
    assert said.code == 2 and "--request" in said.err and fleet.spent() == 0, said


def test_a_killed_accept_can_be_repeated(fleet, trigger):
    """Trigger: a first run is killed after the hub has charged the payer."""
    fleet.launch()
    proxy = fleet.proxy_hub()
    line = f"accept {fleet.voucher(PRICE)} --key shop.key --request"
    if trigger:
        end_after_the_charge(fleet, proxy, f"{line} job")
    assert (said := fleet.run(f"{line} job")).code == 0, said
    assert (said := fleet.run(f"{line} another")).code == 1, said


@pytest.mark.parametrize("store", ["file", "database"])
def test_a_killed_accepts_payment_buys_work_once_and_only_at_its_price(fleet, shop, store):
    fleet.launch()
    options = "--key shop.key" + f" --receipts {shop.database.url()}" * (store == "database")
    line = f"accept {fleet.voucher(PRICE)} {options} --price "
    end_after_the_charge(fleet, fleet.proxy_hub(), f"{line}{PRICE} --request 0")
    fleet.do(f"accept {fleet.voucher(1)} {fleet.request()} {options}")
    assert fleet.run(f"{line}{PRICE + 1} --request 0").code == fleet.run(f"{line}{PRICE} --request job").code == 1
    with ThreadPoolExecutor(4) as threads:
        said = list(threads.map(fleet.run, [f"{line}{PRICE} --request {it}" for it in range(4)]))
    assert [it.code for it in said] == [0, 1, 1, 1], said


def test_an_accept_that_was_only_slow_keeps_its_payment_from_another_request(fleet):
    fleet.launch()
    proxy, line = fleet.proxy_hub(), f"accept {fleet.voucher(PRICE)} --key shop.key --json --request"
    hold_after_the_charge(fleet, proxy, f"{line} slow")
    with closing(sqlite3.connect(fleet.folder / "shop.receipts", timeout=60)) as store:
        store.execute("BEGIN IMMEDIATE")
        fleet.kill("accept", how=signal.SIGSTOP)
        os.waitpid(fleet.processes["accept"].pid, os.WUNTRACED)
    proxy.mutes_after = None
    assert (said := fleet.run(f"{line} another")).code == 1, said
    fleet.kill("accept", how=signal.SIGCONT)
    assert fleet.processes["accept"].wait() == 0, fleet.log("accept")


def test_a_payment_is_kept_for_the_caller_that_was_told_to_ask_again(fleet):
    fleet.launch()
    line = f"accept {fleet.voucher(PRICE)} --key shop.key --json"
    end_after_the_charge(fleet, fleet.proxy_hub(), f"{line} --request job", signal.SIGTERM)
    attempt = json.loads(fleet.log("accept").splitlines()[-1])["submission"]["attempt"]
    assert [fleet.run(f"{line} {it}").code for it in ("--request another", f"--attempt {attempt}")] == [1, 0]


def end_before_sending(fleet, line):
    def attempts():
        with closing(sqlite3.connect(fleet.folder / "shop.receipts", timeout=60)) as store:
            return store.execute("SELECT count(*) FROM attempts").fetchone()[0]

    before = attempts()
    fleet.kill("hub0-0"), fleet.spawn("accept", line)
    until("the attempt", lambda: attempts() > before)
    fleet.kill("accept"), fleet.start("hub0-0")
    until("the hub", lambda: fleet.is_ready("hub0-0"))


def test_a_repeat_tells_of_a_sum_that_cannot_be_divided_among_killed_runs(fleet):
    fleet.launch()
    shorten_the_horizon(fleet, 2)
    proxy = fleet.proxy_hub()
    fleet.accept(1)
    unsent, paid = (f"accept {fleet.voucher(it)} --key shop.key --json --request {it}" for it in (200, PRICE))
    end_before_sending(fleet, unsent)
    proxy.mutes_after = 3
    fleet.spawn("accept", paid)
    until("the charge", lambda: f"earned={PRICE + 1}" in fleet.log("hub0-0"))
    fleet.kill("accept")
    proxy.mutes_after = None
    for _ in range(6):
        fleet.accept(1), fleet.claim()
    said = json.loads(fleet.run(paid).out)
    assert (said["outcome"], said.get("sum")) == ("undivided", PRICE), said


def test_one_repeat_tells_of_a_sum_that_is_short_of_a_killed_runs_price(fleet):
    fleet.launch()
    shorten_the_horizon(fleet, 2)
    proxy = fleet.proxy_hub()
    fleet.accept(100)
    line = f"accept {fleet.voucher(PRICE - 100)} --key shop.key --json"
    end_after_the_charge(fleet, proxy, f"{line} --request first")
    with closing(sqlite3.connect(fleet.folder / "shop.receipts", timeout=60)) as store:
        # They expire in time, and only the root then shows the step whose answer was lost.
        store.executescript("DELETE FROM attempts; DELETE FROM retries")
    end_before_sending(fleet, f"{line} --price {PRICE} --request job")
    for _ in range(6):
        fleet.accept(1), fleet.claim()
    first, second = (json.loads(fleet.run(f"{line} --price {PRICE} --request {it}").out) for it in ("job", "next"))
    assert (first["outcome"], int(first.get("owed", 0)), second["outcome"]) == ("short", PRICE - 100, "refused")


def test_a_backup_gives_a_payment_to_no_second_request(fleet):
    fleet.launch()
    line, file = f"accept {fleet.voucher(PRICE)} --key shop.key", fleet.folder / "shop.receipts"
    end_after_the_charge(fleet, fleet.proxy_hub(), f"{line} --request job")
    with closing(sqlite3.connect(file)) as store:
        store.execute("VACUUM INTO ?", [str(fleet.folder / "backup")])
    fleet.do(f"{line} --request job")
    for old in fleet.folder.glob("shop.receipts*"):
        old.unlink()
    (fleet.folder / "backup").rename(file).chmod(0o600)
    fleet.do("forget-store --key shop.key")
    assert "Refused" in (said := fleet.run(f"{line} --request another")).out and said.code == 1, said


def test_an_accept_that_is_killed_as_it_prints_can_be_repeated(fleet, trigger):
    """Trigger: a first run is killed while a full pipe holds up its verdict."""

    def has_taken():
        with closing(sqlite3.connect(fleet.folder / "shop.receipts", timeout=60)) as store:
            return store.execute("SELECT count(*) FROM retries").fetchone()[0]

    fleet.launch()
    line = f"accept {fleet.voucher(PRICE)} --key shop.key --request job"
    if trigger:
        unread, full = os.pipe()
        os.write(full, bytes(fcntl(full, F_GETPIPE_SZ)))
        with subprocess.Popen(fleet.command(line), cwd=fleet.folder, stdout=full) as first:
            try:
                until("the verdict", lambda: f"earned={PRICE}" in fleet.log("hub0-0") and has_taken())
                require(first.poll() is None, "it has printed")
            finally:
                first.kill(), os.close(unread), os.close(full)
    assert (said := fleet.run(line)).code == 0, said
