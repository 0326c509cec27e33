"""A gateway before servers that answer as real ones are known to, paid by the Python wallet.

The gateway's own tests have many more spellings of each case. These show that they hold from end to end.
"""

import gzip
import socket
import time

import pytest
from anthropic import Anthropic
from openai import BadRequestError, OpenAI

from market import MODEL, encode, price
from meterline import Wallet, paying_client
from processes import PATIENCE_S
from receipts import decode

SETTINGS = """
server = "vllm"
payment_timeout_s = 6
route = [
    { path = "/search", method = "*", per_request = 250 },
    { path = "/old", per_request = 250, allow_unframed = true },
    { path = "/render", most = "$0.05", cost_header = "x-cost" },
    { path = "/v1/models", method = "GET", per_request = 0 },
]
"""
CHAT = "/v1/chat/completions"
QUESTION = {"model": MODEL, "messages": [{"role": "user", "content": "When is high water?"}]}
USAGE = {"prompt_tokens": 30, "completion_tokens": 4, "total_tokens": 94, "prompt_cache_hit_tokens": 16}
COST = price(input=14, cached=16, output=64)
ANSWER = {"choices": [{"message": {"content": "At six."}}], "usage": USAGE}
EVENTS = [{"choices": [{"delta": {"content": "At six."}, "finish_reason": "stop", "usage": USAGE}]}]


@pytest.fixture(scope="module")
def shop(market):
    return market.open_shop("other", SETTINGS, upstream="http://shop:p%40ss@{}/v1?api-version=7")


@pytest.fixture
def wallet(market):
    return Wallet.from_key_file(market.account.key, account=market.account.id, per_run=1_000_000)


@pytest.fixture
def http(shop, wallet):
    with paying_client(wallet) as client:
        client.base_url = shop.gateway.url
        yield client


def openai(shop, http):
    return OpenAI(base_url=f"{shop.gateway.url}/v1", api_key="unused", http_client=http, max_retries=0)


def streamed(shop, http):
    chunks = openai(shop, http).chat.completions.create(**QUESTION, stream=True)
    return "".join(chunk.choices[0].delta.content for chunk in chunks)


def charged(response):
    return int(decode(response.headers["payment-response"])["extra"]["bill"]["charged"])


def test_a_call_goes_to_the_upstream_as_it_was_typed_and_tells_nothing_of_the_providers_account(shop, http):
    seen, count, counted = [], "/v1/messages/count_tokens", {"input_tokens": 30}

    def answer(handler):
        seen.append((handler.path, handler.headers["authorization"]))
        handler.reply({**ANSWER, **counted}, openai_organization="org-1", set_cookie="a=b", x_request_id="r1")

    shop.answer = answer
    paid = http.post(CHAT, json=QUESTION)
    assert charged(paid) == COST
    free, listed = http.post(count, json=QUESTION), http.get("/v1/models")
    assert seen == [(f"{path}?api-version=7", "Basic c2hvcDpwQHNz") for path in (CHAT, count, "/v1/models")]
    for response, body in [(paid, {**ANSWER, **counted}), (free, counted), (listed, {**ANSWER, **counted})]:
        assert response.json() == body
        assert {"openai-organization", "set-cookie", "x-request-id"} & set(response.headers) == {"x-request-id"}


def test_a_server_may_compress_unasked_and_leave_out_its_last_event(shop, http):
    shop.answer = lambda it: it.reply(gzip.compress(encode(ANSWER)), content_encoding="gzip")
    response = http.post(CHAT, json=QUESTION)
    assert (response.json(), charged(response)) == (ANSWER, COST)
    packed = gzip.compress(encode(EVENTS))
    shop.answer = lambda it: it.reply(packed, content_encoding="gzip", content_type="text/event-stream")
    assert streamed(shop, http) == "At six."


def test_a_model_that_is_slow_to_start_answers_within_a_ceiling_that_fits_its_answer(market, shop):
    def answer(handler):
        handler.reply([], content_length=None)
        time.sleep(4)
        handler.wfile.write(encode([*EVENTS, {"choices": [], "usage": USAGE}, "[DONE]"]))

    shop.answer = answer
    # Its account is new, so that it has no credit.
    [account] = market.open_accounts([5000])
    wallet = Wallet.from_key_file(account.key, account=account.id, per_run=5000, per_call=5000)
    assert streamed(shop, paying_client(wallet)) == "At six."


def test_a_failure_is_free_and_is_logged_within_one_line(shop, http):
    failures = [
        ({"choices": []}, 200, "WARN.*did not report its usage"),
        (b"no\nERROR \x1b[31mway", 500, r"WARN.*no\\nERROR \\u\{1b\}\[31mway"),
    ]
    for body, status, line in failures:
        shop.answer = lambda it, body=body, status=status: it.reply(body, status)
        response = http.post(CHAT, json=QUESTION)
        assert (response.json()["error"]["code"], charged(response)) == ("upstream_failed", 0)
        shop.gateway.prints(line)


def test_a_reference_to_a_stored_item_is_refused_before_any_payment(shop, http, wallet):
    shop.answer = lambda it: it.reply({"output": [], "usage": {"input_tokens": 9, "output_tokens": 4096}})
    openai(shop, http).responses.create(model=MODEL, input="When?")
    spent = wallet.spent
    with pytest.raises(BadRequestError, match="store: false"):
        openai(shop, http).responses.create(model=MODEL, input=[{"type": "item_reference", "id": "msg_1"}])
    assert wallet.spent == spent


def test_a_count_of_tokens_is_free_and_gives_nothing_else_away(shop, http, wallet):
    client = Anthropic(base_url=shop.gateway.url, api_key="unused", http_client=http, max_retries=0)
    shop.answer = lambda it: it.reply({"input_tokens": 12 if it.json == QUESTION else 0, "content": "At six."})
    for api in (client.messages, client.beta.messages):
        assert api.count_tokens(**QUESTION).to_dict() == {"input_tokens": 12}
    shop.answer = lambda it: it.reply(ANSWER)
    assert http.post("/v1/messages/count_tokens", json=QUESTION).status_code == 502
    assert wallet.spent == 0


def test_no_shared_cache_may_keep_a_paid_answer_or_a_refusal(market, shop, http):
    shop.answer = lambda it: it.reply({}, cache_control="public, max-age=9", x_accel_expires=9, cdn_cache_control=9)
    headers = http.get("/search").raise_for_status().headers
    assert headers["cache-control"] == "max-age=9, private"
    assert not {"x-accel-expires", "cdn-cache-control"} & set(headers)
    unpaid = market.http.get(f"{shop.gateway.url}/search")
    assert (unpaid.status_code, unpaid.headers["cache-control"]) == (402, "no-store")


def test_an_answer_that_could_have_been_cut_short_is_sold_only_where_the_provider_allows_it(shop, http):
    shop.answer = lambda it: it.reply(b"half", x_cost="0.00215", content_length=None)
    refused = http.get("/render")
    assert (refused.status_code, charged(refused), "half" in refused.text) == (502, 0, False)
    shop.gateway.prints("WARN.*allow_unframed")
    assert http.get("/old").text == "half"
    for status, headers in [(200, {}), (204, {"content_length": None}), (304, {"content_length": None})]:
        shop.answer = lambda it, status=status, headers=headers: it.reply(b"", status, x_cost="0.00215", **headers)
        assert charged(http.get("/render")) == 2150


def test_json_with_no_length_is_sold_only_if_it_is_whole(shop, http):
    whole, long = b'{"rows": ["half", {}]}\n', b'["half"' + b" " * 100_000 + b"]"
    cases = [(whole, "application/json; charset=utf-8", True), (whole, "application/jsonl", False)]
    for body, kind, is_sold in [*cases, *((it, "application/json", False) for it in (whole[:-3], long))]:
        headers = {"x_cost": "0.00215", "content_type": kind, "content_length": None}
        shop.answer = lambda it, body=body, headers=headers: it.reply(body, **headers)
        answer = http.get("/render")
        assert (answer.status_code, charged(answer)) == ((200, 2150) if is_sold else (502, 0))
        assert answer.content == body if is_sold else "half" not in answer.text


def test_a_prompt_over_the_limit_is_refused_from_its_header(shop, http):
    for expect in ["", "expect: 100-continue\r\n"]:
        with socket.create_connection(("127.0.0.1", http.base_url.port), PATIENCE_S) as line:
            line.sendall(f"POST {CHAT} HTTP/1.1\r\nhost: a\r\n{expect}content-length: 5000000\r\n\r\n".encode())
            reply = line.makefile("rb").read()
        assert reply.startswith(b"HTTP/1.1 413")
        assert b"has 5000000 bytes" in reply
    assert http.post(CHAT, content=bytes(20_000_000)).status_code == 413
