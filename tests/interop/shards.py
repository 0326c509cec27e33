"""A pytest plugin that deals a suite's tests out among xdist's workers, for use with `--dist=each`.

Each worker has a cluster of its own, and opens the accounts of all its tests at once. So it must know its tests
from the start, which it would not if xdist handed them out as workers became free.
"""

import pytest

#: It audits what the tests before it paid through the same cluster, so every shard ends with it.
AUDIT = "test_payouts.py"


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if worker := getattr(config, "workerinput", None):
        shard = int(worker["workerid"].removeprefix("gw"))
        ours = [it for it in items if it.path.name != AUDIT][shard :: worker["workercount"]]
        if ours or shard == 0:
            ours += [it for it in items if it.path.name == AUDIT]
        items[:] = ours
