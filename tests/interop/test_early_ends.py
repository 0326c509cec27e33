"""A stream that ends early, for whatever reason, raises an error in every way that a stock client reads it."""

import pytest

from models import MAX_OUTPUT, ways
from world import numbered

#: A part of each error's message.
MESSAGES = {
    "upstream_failed": "the model server",
    "stream_broken": "the stream ended early",
    "over_ceiling": "ceiling on one call",
    "false_bill": "sent a false bill",
}


def check_raises(way, result, code):
    # The Vercel AI SDK keeps only the message of an error in Anthropic's format.
    reason = MESSAGES[code] if way.startswith("vercel messages") else code
    assert reason in f"{result.error} {result.reported}", (way, result)
    if way.startswith("vercel") and way.endswith("stream") and code == "over_ceiling" and not result.error:
        # An earlier call's pledge, or a late first event, can pass the ceiling before any event has come. The
        # SDK then has a refused request with a status, and only tells `onError`, as docs/agents.md says.
        assert result.status and result.text == "", (way, result)
        return
    assert result.error, f"{way} took {result.text!r} for a whole answer"


@pytest.mark.parametrize(
    "script, limits, code",
    [
        pytest.param("crash=40", {}, "upstream_failed", id="the server crashes"),
        pytest.param("crash=0", {}, "upstream_failed", id="the server crashes before any output"),
        pytest.param("quit=40", {}, "upstream_failed", id="the server ends its body early"),
        pytest.param("cut=2000", {}, "stream_broken", id="the connection to the gateway is cut"),
        pytest.param("drop=2000", {}, "stream_broken", id="a proxy ends the body early"),
        pytest.param("", {"per_call": 5000}, "over_ceiling", id="the wallet stops paying at the start"),
        pytest.param("", {"per_call": 12_000}, "over_ceiling", id="the wallet stops paying"),
    ],
)
@pytest.mark.parametrize("at_once", [False, True], ids=["in turn", "at once"])
def test_an_early_end_raises(providers, streamer, account, script, limits, code, at_once):
    provider = providers["stand-in"]
    streamer.begin(account, **limits)
    names = ways(streamer.name, ["stream", "helper"])
    calls = [provider.call(way, f"batch=8 {script}") for way in names]
    results = streamer.call(*calls) if at_once else [streamer.call(call)[0] for call in calls]
    for way, result in zip(names, results, strict=True):
        check_raises(way, result, code)
        assert numbered(MAX_OUTPUT).startswith(result.text)
        if way.endswith("stream") and script in ("crash=40", "quit=40"):
            assert result.error and result.text


def test_a_stream_from_llama_cpp_that_runs_out_of_money_raises(providers, streamer, account, tag):
    provider = providers["llama.cpp"]
    streamer.begin(account, per_call=5000)
    for way in ways(streamer.name, ["stream", "helper"]):
        [result] = streamer.call(provider.call(way, "hi"))
        if way == "openai responses helper":
            # It fails at llama.cpp's first events, paid for or not, since they lack fields that it needs.
            assert "list indices must be integers" in result.error or "output is not iterable" in result.error
            # This prompt alone costs more than the ceiling, so no event comes before the error.
            [result] = streamer.call(provider.call(way, tag + "x" * 2000))
            assert streamer.payments[0]["status"] == "paid"
        check_raises(way, result, "over_ceiling")


def test_a_call_that_the_wallet_refuses_is_reported_in_every_way(providers, streamer, account):
    streamer.begin(account, per_call=100)
    for way in ways(streamer.name, ["stream", "helper"]):
        [result] = streamer.call(providers["stand-in"].call(way, "batch=8"))
        check_raises(way, result, "over_ceiling")
        assert result.text == ""


def test_a_reader_is_told_of_a_stop_though_its_stream_stays_open(world, streamer, account):
    [result] = streamer.stream(f"{world.dishonest}/stopped", "", 100)
    check_raises("openai chat stream", result, "payment_timeout")


def test_a_stream_that_lacks_its_bill_raises(world, streamer, account):
    for way in ways(streamer.name, ["stream", "helper"]):
        call = {"way": way, "url": f"{world.dishonest}/no-bill", "model": "counter", "prompt": "hi"}
        check_raises(way, *streamer.begin(account).call(call), "false_bill")


def test_an_answer_that_breaks_off_before_anything_is_released_raises_and_is_free(providers, streamer, account):
    provider = providers["stand-in"]
    names = ways(streamer.name, ["whole"])
    for way, result in zip(names, streamer.call(*(provider.call(way, "crash=1") for way in names)), strict=True):
        check_raises(way, result, "upstream_failed")
    assert provider.books(account)[0] == 0
