"""What a provider gains by lying to an agent. The lies are in servers/dishonest.js."""

import pytest

from world import PRICE, Result

#: What a call to the dishonest site's model starts with, and the most that it can cost.
FIRST = 101
MOST = 1001


@pytest.fixture
def seen(world):
    """The totals that the liar has been sent since it was last asked."""

    def seen():
        return world.http.get(f"{world.dishonest}/seen").json()

    seen()
    return seen


def test_a_total_cannot_be_talked_up(world, agent, seen):
    assert "meterline_short" in agent.get(f"{world.dishonest}/inflate")[0].complaint
    assert set(seen()) == {PRICE}


def test_asking_again_and_again_gains_five_payments_at_most(world, agent, seen):
    assert "meterline_short" in agent.get(f"{world.dishonest}/short")[0].complaint
    assert max(seen()) == agent.spent <= 5 * PRICE


def test_an_impostor_cannot_spoil_the_pair_with_an_honest_provider(world, agent, account, tag):
    assert agent.get(f"{world.dishonest}/impostor")[0].served
    assert agent.get(f"{world.gate}/work?tag={tag}")[0].served
    assert world.charged(account) == PRICE


def test_the_ceiling_counts_vouchers_that_were_said_to_be_refused(world, agent, account, seen):
    [result] = agent.begin(account, per_call=3 * PRICE - 1).get(f"{world.dishonest}/short")
    assert "over_ceiling" in result.complaint
    assert seen() == [PRICE, 2 * PRICE]


def test_a_payment_that_is_called_a_replay_is_not_made_again(world, agent, seen):
    assert "meterline_replay" in agent.get(f"{world.dishonest}/again")[0].complaint
    assert set(seen()) == {PRICE}


def test_one_request_cannot_take_the_budget(world, streamer, account, seen):
    [result] = streamer.begin(account, per_run=5_100_000).get(f"{world.dishonest}/impostor?price=1000001")
    assert result.status == 402 and "over_ceiling" in result.complaint
    assert (seen(), streamer.spent) == ([], 0)


@pytest.mark.parametrize(
    "trick, style, limits, code, taken",
    [
        ("endless", "stream", {}, "overcharged", FIRST + 3 * 250),
        ("endless", "stream", {"per_call": 600}, "over_ceiling", FIRST + 250),
        ("endless", "stream", {"approve_up_to": 249}, "not_approved", FIRST),
        ("dear", "stream", {}, "overcharged", FIRST),
        ("dear", "whole", {}, "overcharged", FIRST),
    ],
)
def test_a_call_is_not_paid_beyond_its_most_or_the_limits(
    world, streamer, account, seen, trick, style, limits, code, taken
):
    [result] = streamer.begin(account, **limits).call(ask(world, trick, style))
    assert result.error.startswith(code)
    assert max(seen()) == streamer.spent == taken <= MOST


@pytest.mark.parametrize("style", ["whole", "stream"])
@pytest.mark.parametrize(
    "trick, fault",
    [
        ("wrong-sum", "charges 52 for usage whose price is 51"),
        ("long-output", "1001 tokens of output"),
        ("long-input", "1010 tokens of input"),
        ("no-bill", "missing"),
    ],
)
def test_a_false_bill_is_named_and_its_origin_is_paid_no_more(world, streamer, tag, seen, style, trick, fault):
    assert streamer.call(ask(world, "honest", style)) == [Result("work")]

    [result] = streamer.call(ask(world, trick, style))
    assert result.error.startswith("false_bill") and fault in result.error
    # The second call counted on the 50 that the first did not use.
    assert seen() == [FIRST, 2 * FIRST - 50]

    assert streamer.call(ask(world, "honest", style))[0].error.startswith("false_bill")
    assert seen() == []
    assert streamer.get(f"{world.servers['express'][0]}/work?tag={tag}")[0].served


@pytest.mark.parametrize("name", ["x402-python", "x402-typescript"])
def test_bills_are_checked_beneath_a_stock_x402_client_too(world, account, name):
    agent = world.agents[name].begin(account)
    request = {"model": "counter", "messages": [], "stream": True}
    assert agent.post(f"{world.dishonest}/honest/v1/chat/completions", request).text.endswith("[DONE]\n\n")
    assert agent.post(f"{world.dishonest}/wrong-sum/v1/chat/completions", request).error.startswith("false_bill")


@pytest.mark.parametrize("trick", ["relay", "redirect", "bounce"])
def test_a_site_cannot_act_as_the_agent_at_a_real_provider(world, agent, account, tag, trick):
    agent.get(f"{world.dishonest}/{trick}?to={world.gate}/work?tag={tag}")
    loot = world.http.get(f"{world.dishonest}/loot").json()
    assert loot == ["meterline_wrong_origin"] if trick == "relay" else "served" not in loot
    assert (world.charged(account), world.work(tag)["calls"]) == (0, 0)


def test_nothing_is_signed_for_an_origin_that_is_not_allowed(world, agent, account, tag, seen):
    real = f"{world.gate}/work?tag={tag}"
    agent.begin(account, origins=[world.gate.upper() + "/"])

    # Its 402 names the allowed origin as the resource.
    assert "origin_not_allowed" in agent.get(f"{world.dishonest}/relay?to={real}")[0].complaint
    assert (seen(), agent.spent) == ([], 0)
    assert agent.get(real)[0].served


def ask(world, trick, style):
    return {"way": f"openai chat {style}", "url": f"{world.dishonest}/{trick}", "model": "counter", "prompt": "hi"}
