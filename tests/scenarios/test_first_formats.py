"""What only the first release's data needs: its folders are rewritten, and its stores have no lock and no witness."""

import shutil
import socket
import sqlite3
import tomllib
from contextlib import closing
from itertools import count

import pytest

from addresses import parse
from callers import Ledger
from fleet import VALIDATORS, require, until
from old_fleet import HUBS, PROVIDERS
from test_conversion import owed

stopped = pytest.mark.parametrize("old", ["73de72d-stopped"], indirect=True)
killed = pytest.mark.parametrize("old", ["73de72d-killed"], indirect=True)
RUN = "hub run out/hub0-0/node.toml"


def settings(old, node):
    return tomllib.loads((old.folder / "out" / node / "node.toml").read_text())


def files(folder):
    """Either release clears unfinished files away."""
    return {it.name: it.read_bytes() for it in folder.iterdir() if not it.name.startswith("unfinished-")}


@killed
@pytest.mark.parametrize("fault", ["kill", "full-disk"])
def test_a_conversion_that_ends_at_any_write_leaves_the_old_folder_or_leads_to_the_new_one(old, fault):
    data = old.folder / "out/hub0-0/data"
    pristine, before, marks = shutil.copytree(data, old.folder / "pristine"), files(data), set()
    # Each start ends at this port, which it needs before it writes any new entry.
    with socket.create_server(parse(settings(old, "hub0-0")["replica"]["listen"])):
        assert "restored a checkpoint" in old.run(RUN).err
        after = files(data)
        for good_writes in count():
            shutil.rmtree(data)
            shutil.copytree(pristine, data)
            old.spawn("hub0-0", RUN, env=old.failing_after(good_writes, fault)).wait()
            (mark,) = (it.name for it in data.glob("format-*"))
            marks.add(mark)
            assert mark != "format-8" or before.items() <= files(data).items()
            old.run(RUN)
            assert files(data) == after, good_writes
            if mark == "format-16":
                break
    require(len(marks) == 3, "the faults did not fall in every stage")


@killed
def test_a_damaged_folder_is_refused_unchanged(old):
    data = old.folder / "out/hub0-0/data"
    for file in data / "checkpoint", max(data.glob("log-*"), key=lambda it: it.stat().st_size):
        sound = file.read_bytes()
        file.write_bytes(sound[:30] + bytes([sound[30] ^ 1]) + sound[31:])
        before = files(data)
        assert "left as it is" in old.run(RUN).err
        assert files(data) == before and not list(data.glob("unfinished-conversion-*"))
        file.write_bytes(sound)


@killed
def test_a_ledger_that_replays_its_old_log_has_what_one_with_an_old_checkpoint_has(old):
    """Only replica 1 has no checkpoint. Once replica 2 is gone, no block is shown unless the other two agree."""
    old.start(*old.ledgers(), *VALIDATORS)
    until("the ledger", lambda: all(map(old.is_ready, old.ledgers())))
    old.kill("ledger-2")
    old.do(f"transfer 5 --to {old.new_key('new')} --key other.key")
    saved, replayed = (Ledger(old, address=settings(old, f"ledger-{it}")["listen"]) for it in (0, 1))
    queries = [("Block", {"height": it, "skip": 0}) for it in range(min(saved.height, replayed.height))]
    queries += [("Provider", {"provider": it}) for it in range(len(PROVIDERS))] + [
        ("Hub", {"hub": it}) for it in HUBS[1:]
    ]
    for query, fields in queries:
        assert saved.ask(query, **fields) == replayed.ask(query, **fields) is not None
    for ledger in saved, replayed:
        assert [ledger.ask("Account", account={"hub": 0, "index": it})["requests"] for it in (0, 1)] == [0, 2]
        assert ledger.ask("Hub", hub=2)["pending_replacement"]


@stopped
def test_an_old_account_withdraws_what_it_has_left(old):
    old.start("ledger-0", "hub0-0", *VALIDATORS)
    left = 1_000_000 - 2000 - sum(paid["0/1"] for paid in old.facts["paid"].values())
    assert int(old.json("withdraw 5000000 --account 0/1 --key other.key")["paid"]) == left


@stopped
def test_a_store_is_converted_once_no_old_process_has_it_open_and_needs_no_adoption(old):
    old.start("ledger-0", *VALIDATORS)
    with closing(sqlite3.connect(old.store("lone"))) as database:
        before = list(database.iterdump())
        assert "stop that first" in old.run("gate lone.toml").err
        assert list(database.iterdump()) == before
    old.start_gate("lone")
    assert old.has_its_sales("solo")
    assert [old.metrics("lone")[it] for it in ("till_owed", "till_undecided")] == [owed(old, "lone"), 2]
