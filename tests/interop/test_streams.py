"""The official `openai` clients, paying the gate 100 for each 100 tokens as they read."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from processes import until
from world import Result, numbered


def test_a_stream_is_paid_by_the_unit_and_the_rest_carries_over(world, streamer, account, tag):
    assert streamer.stream(world.gate, tag, 450) == [Result(numbered(450))]
    assert world.charged(account) == streamer.spent == 500

    assert streamer.stream(world.gate, tag, 10) == [Result(numbered(10))]
    assert [exchange["paid"] for exchange in streamer.exchanges] == [True]
    assert world.charged(account) == streamer.spent == 550


def test_parallel_streams_share_a_wallet(world, streamer, account, tag):
    assert streamer.stream(world.gate, tag, 350, count=8) == [Result(numbered(350))] * 8
    # A stream that ends first leaves credit to the others.
    assert 8 * 350 <= world.charged(account) <= streamer.spent <= 8 * 400


@pytest.mark.deposit(399)
def test_an_empty_deposit_ends_a_stream_at_the_last_paid_token(world, streamer, account, tag):
    [result] = streamer.stream(world.gate, tag, 1000)
    assert result.text == numbered(300) and result.error.startswith("insufficient_funds")

    [result] = streamer.stream(world.gate, tag, 1000)
    assert result.text == "" and result.error.startswith("insufficient_funds")
    assert (world.charged(account), world.work(tag)["calls"]) == (300, 1)


def test_a_spent_budget_ends_a_stream_at_the_last_paid_token(world, streamer, account, tag):
    [result] = streamer.begin(account, budget=299).stream(world.gate, tag, 1000)
    assert result.text == numbered(200) and result.error.startswith("budget_spent")

    [result] = streamer.stream(world.gate, tag, 1000)
    assert result.text == "" and result.error.startswith("budget_spent")
    assert (world.charged(account), world.work(tag)["calls"]) == (200, 1)


def test_a_leader_killed_mid_stream_loses_no_token_and_charges_none_twice(world, tag):
    names = [name for name in world.agents if name.startswith("openai")]
    accounts = world.open_accounts([1_000_000] * len(names), hub=1)
    agents = [world.agents[name].begin(account) for name, account in zip(names, accounts, strict=True)]
    until(lambda: world.leader(1) is not None, "a leader")
    leader = world.leader(1)

    with ThreadPoolExecutor() as threads:
        # The upstream holds half of each stream back until the leader is dead, however slow this machine is.
        streams = [threads.submit(agent.stream, world.gate, tag, 2950, hold="1500") for agent in agents]
        try:
            until(lambda: all(world.charged(account) >= 300 for account in accounts), "the streams to be under way")
            world.kill(1, leader)
        finally:
            world.http.get(f"{world.upstream}/release", params={"tag": tag})

    assert [stream.result() for stream in streams] == [[Result(numbered(2950))]] * len(agents)
    assert [world.charged(account) for account in accounts] == [3000] * len(agents)
    assert [agent.spent for agent in agents] == [3000] * len(agents)
    assert world.work(tag)["calls"] == len(agents)
    assert world.leader(1) not in (leader, None)
