"""Stock clients call two kinds of model server, each through two gateways in round robin."""

import itertools

import pytest

from models import MAX_OUTPUT, price, ways
from processes import until
from world import numbered

#: The stand-in puts 8 tokens in each event, and hides 200 of reasoning. llama.cpp takes this for any other prompt.
PROMPT = "batch=8 reasoning=200 tokens=300"


def check_answer(name, way, result):
    if name == "llama.cpp":
        assert result.error is None and len(result.text.split()) >= 1024, way
    else:
        assert (result.error, result.text) == (None, numbered(300)), way


@pytest.mark.parametrize("name", ["llama.cpp", "stand-in"])
def test_each_call_is_charged_the_price_of_what_the_server_reported(providers, streamer, account, name):
    provider = providers[name]
    charged_before = 0
    for calls_before, way in enumerate(ways(streamer.name, ["whole", "stream"])):
        [result] = streamer.call(provider.call(way, PROMPT))
        check_answer(name, way, result)

        [usage] = provider.reports(account)[calls_before:]
        charged, _ = provider.books(account)
        assert charged - charged_before == price(usage), (way, usage)
        charged_before = charged


def test_embeddings_are_charged_for_their_input(providers, streamer, account):
    provider = providers["llama.cpp"]
    [result] = streamer.call(provider.call("openai embeddings whole", ["an agent pays", "a provider"]))
    [usage] = provider.reports(account)
    assert result.text == "64 dimensions" and usage["input"] > 0
    assert provider.books(account)[0] == price(usage)


@pytest.mark.parametrize("name", ["llama.cpp", "stand-in"])
@pytest.mark.parametrize("agent_name", ["x402-python", "x402-typescript"])
def test_a_stock_x402_client_pays_the_most_at_once_and_is_charged_the_usage(
    world, providers, account, agent_name, name
):
    provider = providers[name]
    agent = world.agents[agent_name].begin(account)
    for stream in [True, False] * 2:
        body = {"model": "tiny", "messages": [{"role": "user", "content": PROMPT}], "stream": stream}
        result = agent.post(f"{provider.url}/v1/chat/completions", body)
        assert result.status == 200 and result.text.rstrip().endswith("[DONE]" if stream else "}")
        # It is never asked for more.
        assert [payment["status"] for payment in agent.payments] == ["paid"]
    assert provider.books(account)[0] == sum(map(price, provider.reports(account)))


@pytest.mark.parametrize("name", ["llama.cpp", "stand-in"])
@pytest.mark.parametrize("at_once, rounds", [(1, 60), (8, 12)])
def test_round_robin_charges_exactly_and_strands_little_credit(providers, streamer, account, name, at_once, rounds):
    provider = providers[name]
    # Both kinds of call stop after a token, so nearly all of each first payment is left as credit. They take turns,
    # as the instances do, so one instance gets the large payments, and the other the small.
    large = provider.call("openai chat whole", "tokens=1", stop=[" "])
    small = provider.call("openai chat stream" if name == "llama.cpp" else "openai chat whole", "hi", max_tokens=1)
    calls = itertools.cycle([large, small])
    payments = []
    for _ in range(rounds):
        results = streamer.call(*itertools.islice(calls, at_once))
        assert [result.error for result in results] == [None] * at_once
        payments += [payment["amount"] for payment in streamer.payments if payment["status"] == "paid"]

    reports = provider.reports(account)
    charged, credit = provider.books(account)
    print(f"{streamer.name}, {name}, {at_once} at once: credit {credit} after {len(payments)} payments")
    assert len(reports) == at_once * rounds
    assert charged == sum(map(price, reports)) == sum(payments) - credit

    # The large call's hold is a tenth of the most that it can cost. Its input is bounded by 512 and its 100 bytes.
    hold = price({"written": 512 + 100, "output": MAX_OUTPUT}) // 10
    assert credit <= hold * at_once


def test_either_instance_takes_a_calls_later_payment(providers, streamer, account):
    provider = providers["stand-in"]
    body = {"model": "tiny", "messages": [{"role": "user", "content": "late_errors"}]}
    # These are plain requests, because a stock client would hide a failure by trying again.
    for _ in range(10):
        result = streamer.post(f"{provider.url}/v1/chat/completions", body)
        assert (result.error, result.status) == (None, 200)
    assert len(streamer.exchanges) == len(streamer.payments) == 2
    assert provider.books(account)[0] == sum(map(price, provider.reports(account)))


def test_a_stream_that_passes_the_ceiling_gives_what_was_paid_for_and_then_raises(
    world, providers, streamer, account, tag
):
    provider = providers["stand-in"]
    [result] = streamer.begin(account, per_call=5000).call(provider.call("openai chat stream", f"tag={tag}"))
    assert result.error.startswith("over_ceiling")
    assert result.text and numbered(MAX_OUTPUT).startswith(result.text)

    # The whole answer costs more than was paid. Only what was released is charged, and the rest is written off.
    until(lambda: world.work(tag)["tokens"] == MAX_OUTPUT, "the server to finish")
    [usage] = provider.reports(account)
    released = result.text.count("é")
    assert price({**usage, "output": released}) <= streamer.spent < price({**usage, "output": released + 1})
    charged, credit = provider.books(account)
    assert price({**usage, "output": released}) <= charged == streamer.spent - credit


@pytest.mark.parametrize(
    "options, code, named",
    [({"model": "big"}, "unpriced_model", "big"), ({"service_tier": "priority"}, "unknown_field", "service_tier")],
)
def test_bad_input_is_named_and_costs_nothing(world, providers, streamer, account, options, code, named):
    provider = providers["stand-in"]
    good = provider.call("openai chat whole", "tokens=1")
    # The first is sent before the wallet knows the route's prices, and the second after.
    for calls_before in range(2):
        charged = world.charged(account)
        [result] = streamer.call({**good, **options})
        assert result.error.startswith(code) and named in result.error
        assert (world.charged(account), len(provider.reports(account))) == (charged, calls_before)
        assert streamer.call(good)[0].error is None
