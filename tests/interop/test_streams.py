"""The official `openai` clients, paying the gate 100 for each 100 tokens as they read."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from processes import until
from world import Result, numbered, scrape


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


@pytest.mark.parametrize("hub, in_flight", [(1, False), (2, True)], ids=["at-any-moment", "amid-payments"])
def test_a_leader_killed_mid_stream_loses_no_token_and_charges_none_twice(world, tag, hub, in_flight):
    names = [name for name in world.agents if name.startswith("openai")]
    accounts = world.open_accounts([1_000_000] * len(names), hub=hub)
    agents = [world.agents[name].begin(account) for name, account in zip(names, accounts, strict=True)]
    until(lambda: world.leader(hub) is not None, "a leader")
    leader = world.leader(hub)
    followers = {0, 1, 2} - {leader}

    def release():
        world.http.get(f"{world.upstream}/release", params={"tag": tag})

    def gate(*series):
        return scrape(world.monitors["gate-0"])[series]

    with ThreadPoolExecutor() as threads:
        # The upstream holds half of each stream back until it is released, however slow this machine is.
        streams = [threads.submit(agent.stream, world.gate, tag, 2950, hold="1500") for agent in agents]
        try:
            paid = 1600 if in_flight else 300
            until(lambda: all(world.charged(account) >= paid for account in accounts), "the streams to be under way")
            if in_flight:
                # With no majority the leader can decide nothing, so it dies with every stream's payment open.
                until(lambda: gate("meterline_till_undecided") == 0, "the last receipts to reach the gate")
                for follower in followers:
                    world.kill(hub, follower, signal.SIGSTOP)
                release()
                until(lambda: gate("meterline_till_undecided") == len(agents), "a payment of each stream")
            world.kill(hub, leader)
        finally:
            for follower in followers:
                world.kill(hub, follower, signal.SIGCONT)
            release()

    assert [stream.result() for stream in streams] == [[Result(numbered(2950))]] * len(agents)
    assert [world.charged(account) for account in accounts] == [3000] * len(agents)
    assert [agent.spent for agent in agents] == [3000] * len(agents)
    assert world.work(tag)["calls"] == len(agents)
    assert world.leader(hub) not in (leader, None)
    # The pause was short: docs/guarantees.md allows a failover 10 s, and no payment has waited longer.
    assert gate("meterline_till_wait_seconds_bucket", "10.0") == gate("meterline_till_wait_seconds_count")
