"""The official `openai` clients, paying as they read. The model gives running counts, and a token costs 1."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from processes import until
from world import Result, numbered, scrape


def paid(agent):
    """The amounts of the last job's payments that went through."""
    return [payment["amount"] for payment in agent.payments if payment["status"] == "paid"]


def test_a_stream_is_paid_as_it_goes_and_the_rest_carries_over(world, streamer, account, tag):
    assert streamer.stream(world.gate, tag, 4000, script="tokens=450") == [Result(numbered(450))]
    assert paid(streamer)[0] == 100
    credit = world.charged(account) - 450
    # The gateway asks for 100 tokens more when it has 20 left.
    assert 0 <= credit <= 120
    assert streamer.spent == sum(paid(streamer)) == 450 + credit

    assert streamer.stream(world.gate, tag, 200) == [Result(numbered(200))]
    assert all(exchange["paid"] for exchange in streamer.exchanges)
    assert world.charged(account) == streamer.spent == 650


def test_parallel_streams_share_a_wallet(world, streamer, account, tag):
    assert streamer.stream(world.gate, tag, 350, count=8) == [Result(numbered(350))] * 8
    assert world.charged(account) == streamer.spent == 8 * 350


@pytest.mark.deposit(399)
@pytest.mark.parametrize(
    "limits, code",
    [({}, "insufficient_funds"), ({"per_run": 299}, "budget_spent"), ({"per_call": 299}, "over_ceiling")],
)
def test_a_stream_ends_at_the_last_paid_token(world, streamer, account, tag, limits, code):
    [result] = streamer.begin(account, **limits).stream(world.gate, tag, 1000)
    charged = world.charged(account)
    assert result.text == numbered(charged) and result.error.startswith(code)
    assert 100 <= charged == sum(paid(streamer)) <= min([399, *limits.values()])
    assert world.work(tag)["calls"] == 1


@pytest.mark.parametrize("limit", ["per_call", "per_run"])
def test_a_stream_that_ends_just_within_its_limit_is_whole(world, streamer, account, tag, limit):
    streamer.begin(account, **{limit: 299})
    assert streamer.stream(world.gate, tag, 1000, script="tokens=295") == [Result(numbered(295))]
    assert 295 <= world.charged(account) <= 299


@pytest.mark.deposit(299)
def test_a_stream_that_ends_just_within_its_deposit_is_whole(world, streamer, account, tag):
    assert streamer.stream(world.gate, tag, 1000, script="tokens=295") == [Result(numbered(295))]
    assert 295 <= world.charged(account) <= 299


@pytest.mark.deposit(160)
def test_a_stream_that_could_pass_its_ceiling_can_spend_the_last_of_its_credit(world, streamer, account, tag):
    streamer.begin(account, per_call=300)
    for _ in range(2):
        assert streamer.stream(world.gate, tag, 1000, script="tokens=60") == [Result(numbered(60))]
    assert paid(streamer) == [60]


@pytest.mark.deposit(99)
@pytest.mark.parametrize(
    "limits, code",
    [({}, "insufficient_funds"), ({"per_run": 99}, "budget_spent"), ({"per_call": 99}, "over_ceiling")],
)
def test_a_stream_that_cannot_be_paid_does_not_start(world, streamer, account, tag, limits, code):
    [result] = streamer.begin(account, **limits).stream(world.gate, tag, 1000)
    assert result.text == "" and result.error.startswith(code)
    assert (world.charged(account), world.work(tag)["calls"]) == (0, 0)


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
        streams = [threads.submit(agent.stream, world.gate, tag, 2950, script="hold=1500") for agent in agents]
        try:
            reached = 1500 if in_flight else 300
            until(lambda: all(world.charged(account) >= reached for account in accounts), "the streams to be under way")
            if in_flight:
                # With no majority the leader can decide nothing, so it dies with every stream's payment open.
                until(lambda: world.work(tag)["tokens"] == 1500 * len(agents), "the streams to be held")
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
    assert [world.charged(account) for account in accounts] == [2950] * len(agents)
    assert [agent.spent for agent in agents] == [2950] * len(agents)
    assert world.work(tag)["calls"] == len(agents)
    assert world.leader(hub) not in (leader, None)
    # The pause was short: docs/guarantees.md allows a failover 10 s, and no payment has waited longer.
    assert gate("meterline_till_wait_seconds_bucket", "10.0") == gate("meterline_till_wait_seconds_count")
