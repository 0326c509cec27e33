"""Times 20 parallel calls of 100 ms through two instances, beside one call, and beside 20 that are free.

    tests/interop/run --prepare
    METERLINE=$PWD/target/release/meterline PYTHONPATH=tests/harness \
        tests/interop/.venv/bin/python tests/interop/time_parallel.py

Each cell is one call, then twenty, in ms: the medians of nine rounds. Arguments leave out the other servers.
"""

import statistics
import sys
import tempfile
import time
from pathlib import Path

from world import World, scrape

ROUNDS = 9


def timed(agent, servers, count):
    urls = [f"{server}/work?tag=timing&ms=100" for server in servers * 10][:count]
    began = time.monotonic()
    assert all(result.served for result in agent.get(*urls))
    return (time.monotonic() - began) * 1000


def waits(world):
    """The sum and the count of all tills' waits for an outcome."""
    pages = [scrape(url) for url in world.monitors.values()]
    return [sum(page[(f"meterline_till_wait_seconds_{part}",)] for page in pages) for part in ("sum", "count")]


def cell(world, agent, servers):
    # Opens the connections.
    timed(agent, servers, 20)
    one = statistics.median(timed(agent, servers, 1) for _ in range(ROUNDS))
    before = waits(world)
    twenty = statistics.median(timed(agent, servers, 20) for _ in range(ROUNDS))
    seconds, count = (now - then for now, then in zip(waits(world), before, strict=True))
    return f"{one:.0f}, {twenty:.0f}" + (f" (till {seconds / count * 1000:.1f})" if count else "")


with tempfile.TemporaryDirectory() as folder:
    world = World(Path(folder))
    try:
        world.start()
        paid = {kind: world.servers[kind] for kind in sys.argv[1:] or world.servers}
        kinds = {"free": [world.upstream] * 2, **paid}
        print("".join(f"{name:24}" for name in ["", *kinds]))
        accounts = world.open_accounts([1_000_000] * len(world.agents))
        for agent, account in zip(world.agents.values(), accounts, strict=True):
            agent.begin(account)
            cells = [cell(world, agent, servers) for servers in kinds.values()]
            print("".join(f"{text:24}" for text in [agent.name, *cells]), flush=True)
    finally:
        world.stop()
