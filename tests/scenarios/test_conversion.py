"""No fault and no mistake during the conversion of a provider's store loses anything, or counts anything twice."""

import fcntl
import shutil
import signal
import sqlite3
import struct
import zlib
from contextlib import closing
from datetime import date
from itertools import count

import pytest

from callers import signer_for
from disks import records_of
from fleet import FEE, PRICE, VALIDATORS, require, until
from servers import Postgres
from test_backups import starts

stopped = pytest.mark.parametrize("old", ["2e0b9e42-stopped"], indirect=True)
killed = pytest.mark.parametrize("old", ["2e0b9e42-killed"], indirect=True)


def files(store):
    """Those that hold data. SQLite rebuilds `-shm` from the others, and makes an empty `-wal` to read."""
    all_files = store.parent.glob(f"{store.name}*")
    return {it.name: it.read_bytes() for it in all_files if it.stat().st_size and not it.name.endswith("-shm")}


def change_record(store, table, number, change):
    with closing(sqlite3.connect(store)) as database, database:
        row = database.execute(f"SELECT body FROM {table} WHERE id = ?", [number]).fetchone()
        body = change(row and row[0][:-4])
        checksum = struct.pack("<I", zlib.crc32(table.encode() + struct.pack("<Q", number) + body))
        database.execute(f"REPLACE INTO {table} VALUES (?, ?)", [number, body + checksum])
    return body


def owed(old, *gates):
    """The credit that these gateways' stores had given, by their own sales."""
    reports = [old.facts["sales"][gate] for gate in gates]
    received = sum(int(row["amount"]) for it in reports for row in it["received"])
    return received - sum(int(row["charged"]) for it in reports for row in it["sold"])


def contents(store):
    with closing(sqlite3.connect(f"file:{store}?mode=ro", uri=True)) as database:
        return list(database.iterdump())


def refusal(old, line, store):
    before, said = files(store), old.run(line, seconds=30)
    assert said.code == 1 and files(store) == before, said
    return said.out + said.err


@pytest.mark.parametrize(
    ("old", "fault"),
    [("2e0b9e42-killed", "kill"), ("2e0b9e42-killed", "full-disk"), ("73de72d-stopped", "kill")],
    indirect=["old"],
)
def test_a_merge_that_ends_at_any_write_leaves_the_old_store_or_the_whole_new_one(old, fault):
    old.restore_records()
    old.start("ledger-0", *VALIDATORS)
    old.resume_hubs()
    # The ledger then records no position, by which it would refuse to go back to the old files.
    old.do("forget-store --lost --key shop.key")
    store = old.store("holder")
    pristine, member = shutil.copytree(store.parent, old.folder / "pristine"), files(old.store("member"))

    def all_records():
        return [it for place in ("/dev/shm", "/var/tmp") for it in records_of(store.parent, place)]

    records = {it: it.read_bytes() for it in all_records()}
    before = contents(store)
    old.do(old.migration())
    after, outcomes = contents(store), set()
    assert old.has_its_sales("shop")

    # A page takes two writes, so an odd stride ends both within pages and between them.
    for good_writes in count(0, 3):
        shutil.rmtree(store.parent)
        shutil.copytree(pristine, store.parent)
        for record in all_records():
            record.write_bytes(records.get(record, b""))
        if old.spawn("migration", old.migration(), env=old.failing_after(good_writes, fault)).wait() == 0:
            break
        outcomes.add([before, after].index(contents(store)))
        old.do(old.migration())
        assert contents(store) == after and files(old.store("member")) == member, good_writes
    require(outcomes == {0, 1}, "the faults did not fall on both sides of the commit")


@stopped
def test_a_store_of_a_later_format_is_refused_unchanged(old):
    old.restore_records()
    old.start("ledger-0", *VALIDATORS)
    store = old.store("lone")
    change_record(store, "meta", 0, lambda owner: owner[:20] + struct.pack("<I", 99) + b"new fields")
    present = old.do("--version").rpartition("provider_store: ")[2]
    for line in "gate lone.toml", *(f"{it} --key solo.key --receipts {store}" for it in ("sales", "migrate-store")):
        said = refusal(old, line, store)
        assert "format 99" in said and f"format {present}" in said, said


@killed
def test_nothing_is_converted_until_every_member_is_stopped_and_given_or_lost(old):
    old.restore_records()
    old.start("ledger-0", *VALIDATORS)
    old.replace_count_settings()
    holder, member = old.store("holder"), old.store("member")
    assert "migrate-store" in refusal(old, "gate holder.toml", holder)
    assert "migrate-store" in refusal(old, "gate member.toml", member)
    assert "--lost" in refusal(old, old.migration(members=[]), holder)
    assert "twice" in refusal(old, old.migration(members=["member", "member"]), holder)
    assert "belongs to provider 1" in refusal(old, old.migration(members=["member", "lone"]), holder)
    swapped = f"migrate-store --key shop.key --receipts {member} --member {holder}"
    assert "the holder's" in refusal(old, swapped, member)
    for store in holder, member:
        # A process of the earlier release holds this lock for as long as it has the store open.
        with open(f"{store}-wal", "a") as log:
            fcntl.flock(log, fcntl.LOCK_SH)
            assert "stop" in refusal(old, old.migration(), holder)
    # The member's takings at hub 0 become less than it has reported, as in an old copy of its files.
    change_record(member, "meta", 1, lambda head: head[:30] + struct.pack("<Q", PRICE) + head[38:])
    assert "old copy" in refusal(old, old.migration(), holder)

    old.do(old.migration("--lost", members=[]))
    assert old.has_its_sales("shop", gates=["holder"])
    assert "was not merged" in str(old.run(old.migration()))


@stopped
def test_the_files_that_a_migration_leaves_behind_take_no_payments(old):
    old.restore_records()
    old.start("ledger-0", *VALIDATORS)
    old.replace_count_settings()
    folders = [old.folder / f"{it}-data" for it in ("holder", "member")]
    copies = [shutil.copytree(it, it.with_suffix(".copy")) for it in folders]
    with closing(Postgres(old.address())) as database:
        for _ in range(2):
            old.do(old.migration(f"--to {database.url()}"))
            assert old.has_its_sales("shop", database.url())
        assert "old copy" in old.run("gate holder.toml", seconds=30).err

        # Even a machine that knows nothing of the migration does not repeat it.
        for folder, copy in zip(folders, copies, strict=True):
            shutil.rmtree(folder)
            copy.rename(folder)
        old.forget_records()
        assert "old copy" in refusal(old, old.migration(), old.store("holder"))


@pytest.mark.parametrize("old", ["2e0b9e42-stopped", "73de72d-stopped"], indirect=True)
def test_the_books_can_be_the_first_to_open_an_old_store(old):
    old.restore_records()
    old.start("ledger-0", *VALIDATORS)
    old.proofs()
    assert str(owed(old, "lone")) in old.do(f"books --receipts {old.store('lone')} --json")


@stopped
def test_an_old_store_is_adopted_on_another_machine(old):
    old.start("ledger-0", *VALIDATORS)
    assert "adopt-store" in old.run("gate lone.toml", seconds=30).err
    old.do(f"adopt-store --key solo.key --receipts {old.store('lone')}")
    old.start_gate("lone")
    assert old.has_its_sales("solo")
    assert old.metrics("lone")["till_undecided"] == 2


@stopped
def test_an_old_backup_is_restored_without_its_undecided_payments(old):
    old.start("ledger-0", *VALIDATORS)
    old.resume_hubs()
    store = old.store("lone")
    with closing(sqlite3.connect(store)) as database:
        database.execute("VACUUM INTO ?", [str(old.folder / "backup")])
    for file in store.parent.iterdir():
        file.unlink()
    (old.folder / "backup").rename(store)
    assert old.has_its_sales("solo")
    assert "forget-store" in refusal(old, "gate lone.toml", store)
    old.do("forget-store --lost --key solo.key")
    old.start_gate("lone")
    assert [old.metrics("lone")[it] for it in ("till_owed", "till_undecided")] == [owed(old, "lone"), 0]


@killed
def test_an_answer_that_a_killed_gateway_had_not_sent_becomes_credit(old):
    old.restore_records()
    old.start("ledger-0", *VALIDATORS)
    store, unsent, in_doubt = old.store("lone"), b"u" * 16, b"d" * 16
    day = (date.fromisoformat(old.facts["sales"]["lone"]["sold"][0]["day"]) - date(1970, 1, 1)).days
    # One more record of the log gives keys to two sales of /work to account 0/0, as a gateway does before it answers.
    sale = struct.pack("<BBII5sBHIQ", 1, 0, day, 5, b"/work", 0, 0, 0, PRICE)
    batch = struct.pack("<8I", day, 0, 0, 0, 0, 0, 0, 2) + unsent + sale + in_doubt + sale
    log_end = struct.unpack_from("<Q", change_record(store, "meta", 1, bytes), 8)[0]
    change_record(store, "log", log_end, lambda _: batch)
    change_record(store, "meta", 1, lambda head: head[:8] + struct.pack("<Q", log_end + 1) + head[16:])
    next(it for it in records_of(store.parent, "/dev/shm") if "unsent" in it.name).write_bytes(bytes(16) + unsent)
    old.start_gate("lone")
    assert old.metrics("lone")["till_owed"] == owed(old, "lone") + PRICE


@stopped
def test_a_member_whose_holder_is_lost_keeps_its_credit(old):
    old.restore_records()
    old.start("ledger-0", *VALIDATORS)
    old.resume_hubs()
    old.replace_count_settings()
    old.do("forget-store --lost --key shop.key")
    old.do(f"migrate-store --lost --key shop.key --receipts {old.store('member')}")
    old.start_gate("member")
    assert old.has_its_sales("shop", old.store("member"), ["member"])
    until("the decisions", lambda: old.metrics("member")["till_undecided"] == 0)
    # Those are the two payments whose answers it had lost.
    assert old.metrics("member")["till_owed"] == owed(old, "member") + 633 + 634


def test_a_store_that_moves_into_postgres_never_sells_in_two_places(fleet, shop, trigger):
    """Trigger: the first try fills the database, and then has no fee for the ledger."""
    fleet.launch()
    gate = fleet.gate()
    signer = signer_for(fleet, gate)
    used = signer.header(3 * PRICE)
    fleet.sell(gate, used)
    move = f"migrate-store --key shop.key --receipts {fleet.store()} --to {shop.database.url()}"
    assert "another process" in fleet.run(move).err
    fleet.kill("gate", how=signal.SIGTERM)
    if trigger:
        fleet.do(f"transfer {fleet.balance('shop') - FEE} --to {fleet.keys['other']} --key shop.key")
        assert fleet.run(move).code == 1
        assert "not finished" in shop.refusal()
        fleet.do(f"transfer {1000 * FEE} --to {fleet.keys['shop']} --key other.key")
    fleet.do(move)
    assert not starts(fleet, "gate") and "old copy" in fleet.log("gate")
    assert "old copy" in fleet.run(f"{move.rpartition(' ')[0]} {shop.another_database().url()}").err
    gate = shop.start(0)
    assert "meterline_replay" in fleet.buy(gate, used)[1]
    assert [fleet.buy(gate, signer.header(0))[0] for _ in range(3)] == [200, 200, 402]
