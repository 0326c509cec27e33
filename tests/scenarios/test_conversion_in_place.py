"""A store of orders is converted by its first reader, whole or not at all."""

import shutil
from itertools import count

import pytest

from disks import records_of
from fleet import VALIDATORS, require
from test_conversion import contents


@pytest.mark.parametrize("old", ["8765dfb2-killed"], indirect=True)
def test_a_conversion_that_is_killed_at_any_write_leaves_the_old_store_or_the_whole_new_one(old):
    old.restore_records()
    old.start(*old.ledgers(), *VALIDATORS)
    store = old.store("lone")
    line, pristine = f"sales --key solo.key --receipts {store}", shutil.copytree(store.parent, old.folder / "pristine")
    records = {it: it.read_bytes() for place in ("/dev/shm", "/var/tmp") for it in records_of(store.parent, place)}
    before = contents(store)
    assert old.has_its_sales("solo")
    after, outcomes = contents(store), set()

    for good_writes in count(0, 3):
        shutil.rmtree(store.parent)
        shutil.copytree(pristine, store.parent)
        for record, body in records.items():
            record.write_bytes(body)
        if old.spawn("reader", line, env=old.failing_after(good_writes, "kill")).wait() == 0:
            break
        outcomes.add([before, after].index(contents(store)))
        old.do(line)
        assert contents(store) == after, good_writes
    require(outcomes == {0, 1}, "the faults did not fall on both sides of the commit")
