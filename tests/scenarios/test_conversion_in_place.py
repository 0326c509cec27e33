"""A store of orders is converted by its first reader, whole or not at all."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import pytest

from fleet import VALIDATORS, require
from test_conversion import contents

LANES = 8


@pytest.mark.parametrize("old", ["8765dfb2-killed"], indirect=True)
def test_a_conversion_that_is_killed_at_any_write_leaves_the_old_store_or_the_whole_new_one(old):
    """Each lane has a copy of its own. A reader converts that too, whether or not it then takes it for the newest."""
    old.restore_records()
    old.start(*old.ledgers(), *VALIDATORS)
    old.resume_hubs()
    store = old.store("lone")
    pristine, before = shutil.copytree(store.parent, old.folder / "pristine"), contents(store)
    assert old.has_its_sales("solo")
    after, outcomes = contents(store), set()
    old.failing_after(0, "kill")  # It builds its library.

    def kill_at_writes(lane):
        copy = old.folder / f"lane-{lane}" / store.name
        line = f"sales --key solo.key --receipts {copy}"
        # A page takes two writes, so an odd stride ends both within pages and between them.
        for good_writes in count(3 * lane, 3 * LANES):
            shutil.rmtree(copy.parent, ignore_errors=True)
            shutil.copytree(pristine, copy.parent)
            code = old.spawn(f"reader-{lane}", line, env=old.failing_after(good_writes, "kill")).wait()
            outcomes.add((code == -signal.SIGKILL, [before, after].index(contents(copy))))
            if code != -signal.SIGKILL:
                return
            old.run(line)
            assert contents(copy) == after, good_writes

    with ThreadPoolExecutor(LANES) as pool:
        list(pool.map(kill_at_writes, range(LANES)))
    assert (False, 0) not in outcomes
    require({(True, 0), (True, 1)} <= outcomes, "the faults did not fall on both sides of the commit")
