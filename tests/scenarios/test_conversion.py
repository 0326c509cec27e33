"""No fault and no mistake during the conversion of a provider's store loses anything, or counts anything twice."""

import fcntl
import os
import shutil
import sqlite3
import struct
import subprocess
import zlib
from contextlib import closing
from itertools import count
from pathlib import Path

import pytest

from fleet import require
from servers import Postgres

stopped = pytest.mark.parametrize("old", ["2e0b9e42-stopped"], indirect=True)
killed = pytest.mark.parametrize("old", ["2e0b9e42-killed"], indirect=True)
#: Where a store's first record has the number of its format.
FORMAT = slice(20, 24)


def files(store):
    """SQLite rebuilds `-shm` from the others, so that one holds no data."""
    return {it.name: it.read_bytes() for it in store.parent.glob(f"{store.name}*") if not it.name.endswith("-shm")}


def contents(store):
    with closing(sqlite3.connect(f"file:{store}?mode=ro", uri=True)) as database:
        return list(database.iterdump())


def refusal(old, line, store):
    before, said = files(store), old.run(line, seconds=30)
    assert said.code == 1 and files(store) == before, said
    return said.out + said.err


@killed
@pytest.mark.parametrize("fault", [{"KILL": "1"}, {}], ids=["kill", "full-disk"])
def test_a_merge_that_ends_at_any_write_leaves_the_old_store_or_the_whole_new_one(old, fault):
    old.restore_records()
    old.start("ledger-0")
    library, store = old.folder / "failing_writes.so", old.store("holder")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("failing_writes.c")], check=True)
    pristine, member = shutil.copytree(store.parent, old.folder / "pristine"), files(old.store("member"))
    before = contents(store)
    old.do(old.migration())
    after, outcomes = contents(store), set()
    assert old.has_its_sales("shop")

    # A page takes two writes, so an odd stride ends both within pages and between them.
    for good_writes in count(0, 3):
        shutil.rmtree(store.parent)
        shutil.copytree(pristine, store.parent)
        old.forget_records()
        old.restore_records()
        settings = os.environ | fault | {"LD_PRELOAD": str(library), "GOOD_WRITES": str(good_writes)}
        if old.spawn("migration", old.migration(), env=settings).wait() == 0:
            break
        outcomes.add([before, after].index(contents(store)))
        old.do(old.migration())
        assert contents(store) == after and files(old.store("member")) == member, good_writes
    require(outcomes == {0, 1}, "the faults did not fall on both sides of the commit")


@stopped
def test_a_store_of_a_later_format_is_refused_unchanged(old):
    old.restore_records()
    old.start("ledger-0")
    store = old.store("lone")
    with closing(sqlite3.connect(store)) as database, database:
        owner = bytearray(database.execute("SELECT body FROM meta WHERE id = 0").fetchone()[0][:-4] + b"new fields")
        owner[FORMAT] = struct.pack("<I", 99)
        checksum = struct.pack("<I", zlib.crc32(b"meta" + bytes(8) + owner))
        database.execute("UPDATE meta SET body = ? WHERE id = 0", [bytes(owner) + checksum])
    present = old.do("--version").rpartition("provider_store: ")[2]
    for line in "gate lone.toml", *(f"{it} --key solo.key --receipts {store}" for it in ("sales", "migrate-store")):
        said = refusal(old, line, store)
        assert "format 99" in said and f"format {present}" in said, said


@killed
def test_nothing_is_converted_until_every_member_is_stopped_and_given_or_lost(old):
    old.restore_records()
    old.start("ledger-0")
    old.replace_count_settings()
    holder, member = old.store("holder"), old.store("member")
    assert "migrate-store" in refusal(old, "gate holder.toml", holder)
    assert "migrate-store" in refusal(old, "gate member.toml", member)
    assert "--lost" in refusal(old, old.migration(members=[]), holder)
    assert "twice" in refusal(old, old.migration(members=["member", "member"]), holder)
    assert "belongs to provider 1" in refusal(old, old.migration(members=["member", "lone"]), holder)
    swapped = f"migrate-store --key shop.key --receipts {member} --member {holder}"
    assert "a member's" in refusal(old, swapped, member)
    for store in holder, member:
        # A process of the earlier release holds this lock for as long as it has the store open.
        with open(f"{store}-wal", "a") as log:
            fcntl.flock(log, fcntl.LOCK_SH)
            assert "stop" in refusal(old, old.migration(), holder)

    old.do(old.migration("--lost", members=[]))
    assert old.has_its_sales("shop", gates=["holder"])
    assert "was not merged" in str(old.run(old.migration()))


@stopped
def test_the_files_that_a_migration_leaves_behind_take_no_payments(old):
    old.restore_records()
    old.start("ledger-0")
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


@stopped
def test_an_old_store_is_adopted_on_another_machine(old):
    old.start("ledger-0")
    assert "adopt-store" in old.run("gate lone.toml", seconds=30).err
    old.do(f"adopt-store --key solo.key --receipts {old.store('lone')}")
    old.start_gate("lone")
    assert old.has_its_sales("solo")
    assert old.metrics("lone")["till_undecided"] == 2


@stopped
def test_an_old_backup_is_restored_without_its_undecided_payments(old):
    old.start("ledger-0", "validator-0", "validator-1", "validator-2")
    old.resume_hubs()
    store, sales = old.store("lone"), old.facts["sales"]["lone"]
    with closing(sqlite3.connect(store)) as database:
        database.execute("VACUUM INTO ?", [str(old.folder / "backup")])
    for file in store.parent.iterdir():
        file.unlink()
    (old.folder / "backup").rename(store)
    assert old.has_its_sales("solo")
    assert "forget-store" in refusal(old, "gate lone.toml", store)
    old.do("forget-store --lost --key solo.key")
    old.start_gate("lone")
    credit = sum(int(it["amount"]) for it in sales["received"]) - sum(int(it["charged"]) for it in sales["sold"])
    assert [old.metrics("lone")[it] for it in ("till_owed", "till_undecided")] == [credit, 0]
