"""An `accept` that is killed before its verdict, and has no name for its request."""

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


def test_a_killed_accept_can_be_repeated_without_a_request_id(fleet, trigger):
    """Trigger: a first run is killed after the hub has charged the payer."""
    fleet.launch()
    proxy = fleet.proxy_hub()
    line = f"accept {fleet.voucher(PRICE)} --key shop.key"
    if trigger:
        end_after_the_charge(fleet, proxy, line)
    assert (said := fleet.run(line)).code == 0, said
    assert (said := fleet.run(line)).code == 1, said


@pytest.mark.parametrize("store", ["file", "database"])
def test_a_killed_accepts_payment_buys_work_once_and_only_at_its_price(fleet, shop, store):
    fleet.launch()
    options = "--key shop.key" + f" --receipts {shop.database.url()}" * (store == "database")
    line = f"accept {fleet.voucher(PRICE)} {options} --price "
    end_after_the_charge(fleet, fleet.proxy_hub(), f"{line}{PRICE}")
    fleet.do(f"accept {fleet.voucher(1)} {options}")
    assert fleet.run(f"{line}{PRICE + 1}").code == fleet.run(f"{line}{PRICE} --request job").code == 1
    with ThreadPoolExecutor(4) as threads:
        said = list(threads.map(fleet.run, [f"{line}{PRICE}"] * 4))
    assert sorted(it.code for it in said) == [0, 1, 1, 1], said


def test_an_accept_that_was_only_slow_leaves_the_work_to_the_run_that_overtook_it(fleet):
    fleet.launch()
    proxy, line = fleet.proxy_hub(), f"accept {fleet.voucher(PRICE)} --key shop.key --json"
    hold_after_the_charge(fleet, proxy, line)
    with closing(sqlite3.connect(fleet.folder / "shop.receipts", timeout=60)) as store:
        store.execute("BEGIN IMMEDIATE")
        fleet.kill("accept", how=signal.SIGSTOP)
        os.waitpid(fleet.processes["accept"].pid, os.WUNTRACED)
    proxy.mutes_after = None
    assert (said := fleet.run(line)).code == 0, said
    fleet.kill("accept", how=signal.SIGCONT)
    assert fleet.processes["accept"].wait() == 1, fleet.log("accept")


def test_a_payment_is_kept_for_the_caller_that_was_told_to_ask_again(fleet):
    fleet.launch()
    line = f"accept {fleet.voucher(PRICE)} --key shop.key --json"
    end_after_the_charge(fleet, fleet.proxy_hub(), line, signal.SIGTERM)
    attempt = json.loads(fleet.log("accept").splitlines()[-1])["submission"]["attempt"]
    assert [fleet.run(it).code for it in (line, f"{line} --attempt {attempt}")] == [1, 0]


def end_before_sending(fleet, line):
    def attempts():
        with closing(sqlite3.connect(fleet.folder / "shop.receipts", timeout=60)) as store:
            return store.execute("SELECT count(*) FROM attempts").fetchone()[0]

    before = attempts()
    fleet.kill("hub0-0"), fleet.spawn("accept", line)
    until("the attempt", lambda: attempts() > before)
    fleet.kill("accept"), fleet.start("hub0-0")
    until("the hub", lambda: fleet.is_ready("hub0-0"))


def test_a_repeat_tells_of_a_sum_that_cannot_be_divided_among_killed_runs(fleet, trigger):
    """Trigger: the runs have no request id."""
    fleet.launch()
    shorten_the_horizon(fleet, 2)
    proxy = fleet.proxy_hub()
    fleet.accept(1)
    unsent, paid = (
        f"accept {fleet.voucher(it)} --key shop.key --json" + f" --request {it}" * (not trigger) for it in (200, PRICE)
    )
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
    end_after_the_charge(fleet, proxy, line)
    with closing(sqlite3.connect(fleet.folder / "shop.receipts", timeout=60)) as store:
        # They expire in time, and only the root then shows the step whose answer was lost.
        store.executescript("DELETE FROM attempts; DELETE FROM retries")
    end_before_sending(fleet, line := f"{line} --price {PRICE}")
    for _ in range(6):
        fleet.accept(1), fleet.claim()
    first, second = (json.loads(fleet.run(line).out) for _ in range(2))
    assert (first["outcome"], int(first.get("owed", 0)), second["outcome"]) == ("short", PRICE - 100, "refused")


def test_a_backup_owes_no_verdict_that_was_told_since(fleet):
    fleet.launch()
    line, file = f"accept {fleet.voucher(PRICE)} --key shop.key", fleet.folder / "shop.receipts"
    end_after_the_charge(fleet, fleet.proxy_hub(), line)
    with closing(sqlite3.connect(file)) as store:
        store.execute("VACUUM INTO ?", [str(fleet.folder / "backup")])
    fleet.do(line)
    for old in fleet.folder.glob("shop.receipts*"):
        old.unlink()
    (fleet.folder / "backup").rename(file).chmod(0o600)
    fleet.do("forget-store --key shop.key")
    assert "Refused" in (said := fleet.run(line)).out and said.code == 1, said


@pytest.mark.xfail(reason="known bug: journal/bugs/stores/accept-killed-as-it-prints.md")
def test_an_accept_that_is_killed_as_it_prints_can_be_repeated(fleet, trigger):
    """Trigger: a first run is killed while a full pipe holds up its verdict."""

    def has_claimed():
        with closing(sqlite3.connect(fleet.folder / "shop.receipts", timeout=60)) as store:
            # A verdict's record has 38 bytes until a run adds its attempt.
            return store.execute("SELECT count(*) FROM requests WHERE length(body) > 38").fetchone()[0]

    fleet.launch()
    line = f"accept {fleet.voucher(PRICE)} --key shop.key"
    if trigger:
        unread, full = os.pipe()
        os.write(full, bytes(fcntl(full, F_GETPIPE_SZ)))
        with subprocess.Popen(fleet.command(line), cwd=fleet.folder, stdout=full) as first:
            try:
                until("the verdict", lambda: f"earned={PRICE}" in fleet.log("hub0-0") and has_claimed())
                require(first.poll() is None, "it has printed")
            finally:
                first.kill(), os.close(unread), os.close(full)
    assert (said := fleet.run(line)).code == 0, said
