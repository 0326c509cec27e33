"""Payers that try to get a model's work for less than its price.

Every attack must stay within two bounds. Nothing is released beyond what was charged. And all of a call's work is
at most ten times the money that it has used up, or what the server makes within the payment timeout.
"""

import json
import secrets
import time

import pytest

from parties import CHAT, MAX_OUTPUT, MESSAGES, RATES, RESPONSES, Payer, ask, charged, price
from processes import until
from world import numbered


def assert_released_was_paid(haul, tokens):
    worth = price({**haul.bill["usage"], "output": tokens}) if tokens else 0
    assert worth <= haul.charged, haul.bill
    assert haul.charged + haul.unpaid == price(haul.bill["usage"])


def test_the_size_of_events_does_not_change_the_charge(start_gateway, stand_in, account):
    payer = Payer(start_gateway(stand_in, "vllm"), account)
    for batch in (1, 8, MAX_OUTPUT):
        haul = payer.call(ask(f"batch={batch}", stream=True), on_need=payer.top_up)
        assert haul.text == numbered(MAX_OUTPUT)
        assert haul.charged == price({"input": 17, "cached": 11, "written": 7, "output": MAX_OUTPUT})


def test_one_large_event_waits_for_its_money(start_gateway, stand_in, account):
    haul = Payer(start_gateway(stand_in, "vllm"), account).call(ask(f"batch={MAX_OUTPUT}", stream=True))
    assert (haul.text, haul.is_cut, haul.events[-1]["code"]) == ("", True, "payment_declined")


def test_a_prompt_of_500_000_words_is_paid_for_before_the_server_sees_it(world, start_gateway, stand_in, account, tag):
    payer = Payer(start_gateway(stand_in, "vllm"), account)
    body = ask(f"tag={tag} " + "word " * 500_000, max_tokens=1, stream=True)
    offer = payer.offer(body).json()
    first = int(offer["call"]["first"])
    assert first >= 500_000 * RATES["input"]
    for amount, code in [(1, "invalid_payment_requirements"), (first, "meterline_short")]:
        header = payer.header({**offer["accepts"][0], "amount": str(amount)}, total=1, limit=amount)
        refused = world.http.post(payer.gateway.url + CHAT, json=body, headers={"payment-signature": header})
        assert refused.json()["error"]["code"] == code
    assert world.work(tag)["calls"] == 0


def test_fields_that_get_round_the_limit_are_refused_unpaid(start_gateway, llama, account):
    payer = Payer(start_gateway(llama, "llama.cpp"), account)
    tricks = [
        {"n_predict": 500},
        {"n": 4},
        {"max_tokens": -1},
        {"stream": 1},
        {"stream_interval": 4000},
        {"model": "cheap"},
        {"Model": "big"},
        {"service_tier": "priority"},
        {"timings_per_token": False},
        {"tools": [{"type": "web_search"}]},
    ]
    for trick in tricks:
        refused = payer.offer(ask("hi", **trick))
        assert refused.status_code == 400, trick
        assert next(iter(trick)).rstrip("s") in refused.json()["error"]["message"]
    for path in ["/completion", "/v1/completions", "/chat/completions", "/slots", "/v1/models/../completions"]:
        assert payer.offer({"prompt": "hi"}, path).status_code in (400, 404), path


@pytest.mark.parametrize(
    "path, body",
    [
        (CHAT, ask("hi", stream=True)),
        (CHAT, ask("hi", stream=True, stream_options={"include_usage": False})),
        (CHAT, ask("hi")),
        (MESSAGES, ask("hi", stream=True, max_tokens=MAX_OUTPUT)),
        (RESPONSES, {"model": "tiny", "input": "hi", "stream": True}),
    ],
    ids=["a counted stream", "with usage turned off", "a whole answer", "Messages", "Responses"],
)
def test_a_payer_that_stops_paying_llama_cpp_gets_only_what_it_paid_for(start_gateway, llama, account, path, body):
    gateway = start_gateway(llama, "llama.cpp")
    payer = Payer(gateway, account)
    haul = payer.call(body, path)
    until(lambda: gateway.metric("gate_calls_total", "reported"), "the bill")
    assert payer.used() == payer.total
    assert charged(gateway) + gateway.metric("gate_unpaid_total") <= 10 * payer.total
    if haul.bill:
        assert haul.is_cut
        # Each of this model's tokens is one word.
        assert_released_was_paid(haul, len(haul.text.split()))
    else:
        assert (haul.status, haul.text) == (402, "")
    if path == CHAT and body.get("stream"):
        assert 0 < len(haul.text.split()) <= haul.bill["usage"]["output"] < MAX_OUTPUT


@pytest.mark.parametrize("limits", ['"max_tokens":20,"max_completion_tokens":500', '"max_tokens":500,"max_tokens":20'])
def test_llama_cpp_obeys_the_limit_that_was_priced(start_gateway, llama, account, limits):
    body = json.dumps(ask("hi"))[:-1] + f",{limits}}}"
    haul = Payer(start_gateway(llama, "llama.cpp"), account).call(body)
    assert len(haul.text.split()) == haul.bill["usage"]["output"] == 20
    assert haul.unpaid == 0


def test_a_deep_tool_schema_stays_within_the_bound_on_input(start_gateway, llama, account):
    payer = Payer(start_gateway(llama, "llama.cpp"), account)
    deep = json.loads("[" * 25 + "0" + "]" * 25)
    tool = {"type": "function", "function": {"name": "f", "parameters": {"examples": deep}}}
    body = ask("hi", max_tokens=1, tools=[tool])
    bound = payer.offer(body).json()["call"]["inputBound"]
    usage = payer.call(body, on_need=payer.top_up).bill["usage"]
    assert len(json.dumps(body)) + 512 < usage["input"] + usage["cached"] <= bound


def test_warming_the_cache_costs_a_first_payment_and_the_cached_price(start_gateway, llama, account):
    gateway = start_gateway(llama, "llama.cpp")
    payer = Payer(gateway, account)
    # Each byte of this prompt is a token, so it is worth four times its first payment.
    body = ask(secrets.token_hex(1500), max_tokens=1)
    assert payer.call(body).status == 402
    until(lambda: gateway.metric("gate_calls_total", "reported"), "the bill")
    first_payment = payer.total
    assert (charged(gateway), payer.used()) == (0, first_payment)
    haul = payer.call(body, on_need=payer.top_up)
    assert haul.status == 200 and haul.unpaid == 0
    assert payer.total >= first_payment + 3000 * RATES["cached"]
    assert first_payment >= 3000 * RATES["input"] / 4


@pytest.mark.parametrize("speed", ["", "tokens_per_s = 10000"])
@pytest.mark.parametrize("path", [CHAT, MESSAGES])
def test_an_answer_after_hidden_reasoning_is_not_released_unpaid(start_gateway, stand_in, account, speed, path):
    payer = Payer(start_gateway(stand_in, model=speed), account)
    haul = payer.call(ask("reasoning=1900 batch=8 tokens=48", stream=True, max_tokens=MAX_OUTPUT), path)
    assert (haul.text, haul.bill["basis"], haul.bill["usage"]["output"]) == ("", "reported", 1948)
    assert (haul.charged, payer.used()) == (0, payer.total) and haul.unpaid <= 10 * payer.total


@pytest.mark.xfail(reason="known bug: journal/bugs/gateways/unpaid-work.md")
def test_unpaid_work_is_at_most_nine_times_the_payment(start_gateway, stand_in, account):
    payer = Payer(start_gateway(stand_in), account)
    haul = payer.call(ask("reasoning=1900 batch=8 tokens=48", stream=True, max_tokens=MAX_OUTPUT), CHAT)
    assert haul.unpaid <= 9 * payer.total


def test_a_speed_that_is_set_too_low_is_logged(start_gateway, stand_in, account):
    gateway = start_gateway(stand_in, model="tokens_per_s = 1")
    Payer(gateway, account).call(ask("reasoning=1900 batch=8 tokens=48", stream=True))
    gateway.process.prints("faster than `tokens_per_s`")


def test_hanging_up_on_a_stream_without_counts_uses_up_a_tenth_of_the_rest(
    world, start_gateway, stand_in, account, tag
):
    gateway = start_gateway(stand_in)
    payer = Payer(gateway, account)
    with payer.begin(ask(f"tag={tag} hold=0 tokens=50", stream=True)) as response:
        lines = response.iter_lines()
        payer.top_up(json.loads(next(lines).removeprefix(": meterline "))["need"])
        next(it for it in lines if it.startswith("data: "))
    world.http.get(f"{stand_in}/release", params={"tag": tag})
    until(lambda: gateway.metric("gate_calls_total", "reported"), "the bill")
    prompt = price({"input": 17, "cached": 11, "written": 7})
    until(lambda: payer.used() == prompt + 50 * RATES["output"] // 10, "the refund")
    assert gateway.metric("till_owed") == payer.total - prompt


def test_hanging_up_on_its_first_need_uses_up_the_whole_answers_worth(world, start_gateway, stand_in, account, tag):
    gateway = start_gateway(stand_in)
    payer = Payer(gateway, account)
    with payer.begin(ask(f"tag={tag} hold=0 tokens=50", stream=True)) as response:
        next(response.iter_lines())
    world.http.get(f"{stand_in}/release", params={"tag": tag})
    until(lambda: gateway.metric("gate_calls_total", "reported"), "the bill")
    assert payer.used() == price({"input": 17, "cached": 11, "written": 7, "output": 50})


def test_paying_slowly_does_not_keep_a_server_working(start_gateway, stand_in, account):
    """Each request for money is paid just inside the timeout, but only for one more token."""
    payer = Payer(start_gateway(stand_in, "vllm", "payment_timeout_s = 2"), account)

    def trickle(need):
        for _ in range(4):
            time.sleep(1)
            payer.top_up({**need, "amount": RATES["output"], "limit": payer.total + RATES["output"]})

    haul = payer.call(ask("", stream=True), on_need=trickle)
    assert haul.events[-1]["code"] == "payment_timeout"
    assert_released_was_paid(haul, haul.text.count("é"))


def test_a_server_that_works_in_silence_is_stopped_unless_the_call_is_prepaid(start_gateway, stand_in, account, tag):
    payer = Payer(start_gateway(stand_in, "vllm", "payment_timeout_s = 2"), account)
    needs = []
    haul = payer.call(ask(f"tag={tag} hold=0", stream=True), on_need=needs.append)
    assert payer.total + int(needs[0]["amount"]) >= MAX_OUTPUT * RATES["output"] / 10
    assert (haul.is_cut, haul.events[-1]["code"]) == (True, "payment_timeout")
    assert haul.charged == 0 < payer.used()


@pytest.mark.parametrize("batch, model", [(1, ""), (100, ""), (100, "earned_at_first_byte = true")])
def test_making_the_server_fail_after_its_answer_still_pays_for_the_text(
    start_gateway, stand_in, account, batch, model
):
    payer = Payer(start_gateway(stand_in, model=model), account)
    haul = payer.call(ask(f"crash=1000 batch={batch}", stream=True), on_need=payer.top_up)
    assert (haul.text, haul.bill["basis"]) == (numbered(1000), "estimated")
    assert haul.bill["usage"]["output"] == (MAX_OUTPUT if model else 1000)
    assert haul.charged == price(haul.bill["usage"])


def test_an_answer_that_is_too_long_to_hold_uses_up_its_first_payment(start_gateway, stand_in, account):
    """A payer can ask for one, with many embeddings or many `top_logprobs`, and the server does all the work."""
    payer = Payer(start_gateway(stand_in), account)
    haul = payer.call(ask("pad=65"))
    assert (haul.status, haul.text, haul.bill["basis"]) == (413, "", "estimated")
    assert haul.charged == 0 and 0.99 * payer.total <= payer.used() <= payer.total
