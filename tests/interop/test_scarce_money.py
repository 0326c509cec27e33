"""Parallel calls with too little money for all, and several wallets on one account. A token costs 1."""

import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from processes import until
from world import HERE, PRICE, Agent, Result, numbered

#: Ten answers of 600 tokens, and too little for an eleventh. Forty first payments of 150 would take nearly all of it.
MONEY = 6200


def ask(world, tag, tokens, max_tokens, style="whole"):
    way = f"openai chat {style}"
    return dict(way=way, url=world.gate, model="counter", max_tokens=max_tokens, prompt=f"tag={tag} tokens={tokens}")


def endings(results, tokens):
    return Counter(it == Result(numbered(tokens)) or (it.text, (it.error or "").split(":")[0]) for it in results)


@pytest.mark.parametrize(
    "limits, code",
    [pytest.param({}, "insufficient_funds", marks=pytest.mark.deposit(MONEY)), ({"per_run": MONEY}, "budget_spent")],
    ids=["deposit", "budget"],
)
def test_40_parallel_calls_on_money_for_10_get_10_answers(world, streamer, account, tag, limits, code):
    results = streamer.begin(account, **limits).call(*[ask(world, tag, 600, 1500)] * 40)
    assert endings(results, 600) == {True: 10, ("", code): 30}
    assert world.charged(account) - world.credit(account) == 6000


def test_parallel_streams_on_a_budget_for_10_are_whole_or_not_started(world, streamer, account, tag):
    results = streamer.begin(account, per_run=3050).call(*[ask(world, tag, 300, 300, "stream")] * 20)
    assert endings(results, 300) == {True: 10, ("", "budget_spent"): 10}
    assert (world.charged(account), world.work(tag)["calls"]) == (3000, 10)


@pytest.mark.deposit(3050)
def test_parallel_streams_on_a_deposit_for_10_are_whole_or_not_started(world, streamer, account, tag):
    results = streamer.call(*[ask(world, tag, 300, 300, "stream")] * 20)
    assert endings(results, 300) == {True: 10, ("", "insufficient_funds"): 10}
    assert (world.charged(account) - world.credit(account), world.work(tag)["calls"]) == (3000, 10)


@pytest.mark.deposit(1150)
def test_only_the_stream_that_began_alone_on_the_last_of_a_deposit_is_cut_short(world, streamer, account, tag):
    results = streamer.call(*[ask(world, tag, 300, 300, "stream")] * 8)
    part = world.charged(account) - world.credit(account) - 900
    cut = (numbered(part), "insufficient_funds")
    assert endings(results, 300) == {True: 3, cut: 1, ("", "insufficient_funds"): 4}


def spend_elsewhere(world, account, calls):
    agent = world.agents["x402-typescript"].begin(account)
    assert all(it.served for it in agent.get(*[f"{world.servers['express'][0]}/work?tag=elsewhere"] * calls))


@pytest.mark.deposit(8 * PRICE + 950)
def test_streams_do_not_count_on_what_a_root_shows_as_paid_to_another_provider(world, account, tag):
    spend_elsewhere(world, account, 8)

    def rooted():
        return world.run("proof", account.id, "--key", world.provider_keys[1])["total"]

    until(lambda: rooted() == 8 * PRICE, "a root with those payments")
    results = world.agents["openai-python"].begin(account).call(*[ask(world, tag, 300, 300, "stream")] * 8)
    assert endings(results, 300) == {True: 3, ("", "insufficient_funds"): 5}


@pytest.mark.deposit(12 * PRICE)
def test_streams_whose_money_goes_to_another_provider_meanwhile_pay_only_for_their_text(world, account, tag):
    agent = world.agents["openai-typescript"].begin(account)
    with ThreadPoolExecutor() as threads:
        streams = threads.submit(agent.stream, world.gate, tag, 1000, count=3, script="hold=10")
        try:
            until(lambda: world.work(tag)["calls"] == 3, "the streams to be under way")
            spend_elsewhere(world, account, 8)
        finally:
            world.http.get(f"{world.upstream}/release", params={"tag": tag})
    assert all(it.error.startswith("insufficient_funds") for it in streams.result())
    assert world.charged(account) - 8 * PRICE - world.credit(account) == sum(
        it.text.count("é") for it in streams.result()
    )


def test_an_answer_that_passes_the_ceiling_is_free_and_its_payment_buys_another(world, streamer, account, tag):
    [refused] = streamer.begin(account, per_call=599).call(ask(world, tag, 600, 1500))
    assert refused.error.startswith("over_ceiling")
    assert world.charged(account) == world.credit(account) == 150

    assert streamer.begin(account, per_run=0).call(ask(world, tag, 150, 150)) == [Result(numbered(150))]
    assert (world.charged(account), world.credit(account)) == (150, 0)


@pytest.fixture(scope="module")
def eight_agents(world):
    kinds = [[sys.executable, HERE / "agents/agent.py", "blocking"], ["node", HERE / "agents/agent.js", "fetch"]]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    processes = [world.spawn(f"sharer-{number}", *command, **pipes) for number, command in enumerate(kinds * 4)]
    yield [Agent(world, "sharer", process) for process in processes]
    for process in processes:
        process.stop()


@pytest.mark.deposit(3050)
def test_the_streams_of_eight_processes_on_a_deposit_for_10_are_whole_or_not_started(world, eight_agents, account, tag):
    def work(agent, gate):
        return agent.begin(account).stream(gate, tag, 300, count=3)

    with ThreadPoolExecutor(8) as threads:
        parts = threads.map(work, eight_agents, sorted(world.servers["gate"] * 4))
    assert endings([it for part in parts for it in part], 300) == {True: 10, ("", "insufficient_funds"): 14}
    assert (world.charged(account) - world.credit(account), world.work(tag)["calls"]) == (3000, 10)


@pytest.mark.parametrize("style", ["fixed", "whole", "stream"])
@pytest.mark.parametrize("per_call", [PRICE, None], ids=["no room under the ceiling", "the default ceiling"])
def test_eight_processes_on_one_account_fail_no_call(world, eight_agents, account, tag, style, per_call):
    """These are plain requests, because a stock client would hide a failure by trying again."""
    body = {"model": "counter", "messages": [{"role": "user", "content": f"tag={tag} batch=10"}], "max_tokens": PRICE}

    def call(agent):
        if style == "fixed":
            return agent.get(f"{world.gate}/work?tag={tag}")[0]
        return agent.post(f"{world.gate}/v1/chat/completions", {**body, "stream": style == "stream"})

    def work(agent):
        agent.begin(account, per_call=per_call)
        return [call(agent) for _ in range(10)]

    with ThreadPoolExecutor(8) as threads:
        results = [result for part in threads.map(work, eight_agents) for result in part]
    assert [it.complaint for it in results if it.status != 200 or it.error] == []
    paid, counted = world.charged(account), sum(agent.spent for agent in eight_agents)
    print(f"{style}, ceiling {per_call}: paid {paid}, counted {counted}")
    assert (paid - world.credit(account), world.work(tag)["calls"]) == (80 * PRICE, 80)
    assert paid <= counted <= (80 * PRICE if per_call else 5 * 80 * PRICE)


def test_parallel_calls_of_eight_processes_need_no_room_under_their_ceilings(world, eight_agents, account, tag):
    def work(agent):
        agent.begin(account, per_call=PRICE, per_run=10 * PRICE)
        return [result for _ in range(2) for result in agent.get(*[f"{world.gate}/work?tag={tag}"] * 5)]

    with ThreadPoolExecutor(8) as threads:
        results = [result for part in threads.map(work, eight_agents) for result in part]
    assert [it.complaint for it in results if not it.served] == []
    assert (world.charged(account), world.work(tag)["calls"]) == (80 * PRICE, 80)
