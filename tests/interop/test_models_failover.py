"""Model calls of every kind go on through two gateways while their hub's leader hangs."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from models import price, ways
from processes import until
from world import Result, numbered

#: Each call costs several times its first payment, so it must pay again.
PROMPT = "batch=8 reasoning=200 tokens=300"
DEPOSIT = 50_000_000


def test_a_failover_under_load_fails_no_call_and_changes_no_charge(world, providers):
    provider = providers["stand-in"]
    names = [name for name in world.agents if name.startswith("openai")]
    accounts = world.open_accounts([DEPOSIT] * len(names))
    rounds = dict.fromkeys(names, 0)
    is_over = threading.Event()

    def keep_calling(name, account):
        agent = world.agents[name].begin(account, per_run=DEPOSIT)
        calls = [provider.call(way, PROMPT) for way in ways(name, ["whole", "stream"])]
        while not is_over.is_set():
            assert agent.call(*calls) == [Result(numbered(300))] * len(calls)
            rounds[name] += 1
        return rounds[name] * len(calls)

    def wait_for_two_more_rounds():
        goal = {name: done + 2 for name, done in rounds.items()}
        until(lambda: any(it.done() for it in callers) or all(rounds[it] >= goal[it] for it in names), "more calls")

    with ThreadPoolExecutor() as threads:
        callers = [threads.submit(keep_calling, *pair) for pair in zip(names, accounts, strict=True)]
        try:
            wait_for_two_more_rounds()
            until(lambda: world.leader(0) is not None, "a leader")
            leader = world.leader(0)
            world.kill(0, leader, signal.SIGSTOP)
            try:
                wait_for_two_more_rounds()
            finally:
                world.kill(0, leader, signal.SIGCONT)
            wait_for_two_more_rounds()
        finally:
            is_over.set()

    for caller, account in zip(callers, accounts, strict=True):
        reports = provider.reports(account)
        assert len(reports) == caller.result()
        assert provider.books(account)[0] == sum(map(price, reports))
