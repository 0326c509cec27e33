"""Each scenario has a fleet of its own. With CONTROL=1 it leaves its trigger out, and must then pass."""

import os
import resource
from contextlib import suppress
from pathlib import Path

import pytest

from file_systems import keep_mounts_private
from fleet import Fleet
from old_fleet import OldFleet
from shop import Shop


def pytest_configure():
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def longest_first(items: list[pytest.Function], workers: int) -> list[pytest.Function]:
    """longest.txt lists the long scenarios, in the order that `--durations` prints them."""
    ranks = {name: rank for rank, name in enumerate(Path(__file__).with_name("longest.txt").read_text().split())}
    items = sorted(items, key=lambda it: ranks.get(it.originalname, len(ranks)))
    # xdist begins by giving each worker two neighbours, so a short one goes beside each of the longest.
    for worker in range(min(workers, len(items) // 2)):
        items.insert(2 * worker + 1, items.pop())
    return items


def pytest_collection_modifyitems(config, items):
    """A known bug excuses only a scenario's assertions, and no error on the way to them."""
    for item in items:
        if mark := item.get_closest_marker("xfail"):
            item.add_marker(pytest.mark.xfail(**mark.kwargs, raises=AssertionError), append=False)
    items[:] = longest_first(items, getattr(config, "workerinput", {}).get("workercount", 0))


@pytest.fixture(scope="session", autouse=True)
def own_mounts():
    """A scenario that makes a namespace would otherwise keep other workers' disks mounted through their power cuts."""
    with suppress(SystemExit):  # Without the right to mount, the scenarios that need it are skipped.
        keep_mounts_private()


@pytest.fixture
def old(request, tmp_path):
    """The sample that a test names by an indirect parameter."""
    fleet = OldFleet(tmp_path, request.param)
    print(f"The logs are in {fleet.folder}")
    yield fleet
    fleet.close()


@pytest.fixture
def trigger():
    return not os.environ.get("CONTROL")


@pytest.fixture
def fleet(tmp_path):
    fleet = Fleet(tmp_path)
    print(f"The logs are in {tmp_path}")
    yield fleet
    fleet.close()


@pytest.fixture
def shop(fleet):
    shop = Shop(fleet)
    yield shop
    shop.close()
