"""Times the commands that need no block, and what paying adds to each agent's CPU time. Linux only.

    tests/interop/run --prepare
    METERLINE=$PWD/target/release/meterline PYTHONPATH=tests/harness \
        tests/interop/.venv/bin/python tests/interop/time_wallets.py

An agent's figures include the tests' own record of each exchange.
"""

import json
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from world import Agent, World, numbered

ROUNDS = 9
TOKENS = 4000


def time_commands(world: World) -> None:
    times: dict[str, list[float]] = defaultdict(list)

    def run(*arguments: str) -> object:
        began = time.monotonic()
        printed = world.run(*arguments)
        times[arguments[0]].append(time.monotonic() - began)
        return printed

    for _ in range(ROUNDS):
        voucher = run("pay", "250", "--to=0", "--key=.meterline/payer.key")
        for command in ["accept", json.dumps(voucher), "--request=job"], ["statement"], ["sales"], ["status"]:
            run(*command, "--key=.meterline/provider.key")
    print(", ".join(f"{name} {statistics.median(seconds) * 1000:.0f} ms" for name, seconds in times.items()))


def cpu_us(agent: Agent, work: Callable[[], bool], times: int) -> float:
    """The agent's CPU time for each run of `work`, after a first run."""

    def used_us() -> int:
        fields = Path(f"/proc/{agent.process.child.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) * 10_000

    assert work()
    before = used_us()
    assert all(work() for _ in range(times))
    return (used_us() - before) / times


def costs(agent: Agent, server: str) -> str:
    request = cpu_us(agent, lambda: agent.get(f"{server}/work?tag=timing")[0].served, 200)
    stream = cpu_us(agent, lambda: agent.stream(server, "timing", TOKENS)[0].text == numbered(TOKENS), 2)
    return f"{request:.0f} us a request, {stream / TOKENS:.0f} us a token"


def time_agents(world: World) -> None:
    agents = [agent for name, agent in world.agents.items() if name.startswith("openai")]
    for agent, account in zip(agents, world.open_accounts([1_000_000] * len(agents)), strict=True):
        agent.begin(account)
        print(f"{agent.name}: free {costs(agent, world.upstream)}; paid {costs(agent, world.gate)}", flush=True)


for start, measure in (World.start_cluster, time_commands), (World.start, time_agents):
    with tempfile.TemporaryDirectory() as folder:
        world = World(Path(folder))
        try:
            start(world)
            measure(world)
        finally:
            world.stop()
