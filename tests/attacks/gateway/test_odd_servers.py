"""Model servers whose answers could let work out unpaid, or make a broken answer look whole."""

import json
from http.server import BaseHTTPRequestHandler

import anthropic
import openai
import pytest

from meterline import Wallet, paying_client
from parties import RESPONSES, Payer, ask, price
from web import serve
from world import numbered


@pytest.fixture
def scripted():
    """A server that gives whatever `answer` holds, and keeps the requests that it was sent."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            server.requests.append((self.headers, json.loads(self.rfile.read(int(self.headers["content-length"])))))
            status, kind, body = server.answer
            self.send_response(status)
            self.send_header("content-type", kind)
            self.end_headers()
            self.wfile.write(body.encode())

    server = serve(Handler, requests=[])
    server.url = f"http://127.0.0.1:{server.server_port}"
    yield server
    server.shutdown()


def counted_stream(tokens, line_end):
    def event(count):
        usage = {"prompt_tokens": 5, "completion_tokens": count}
        return json.dumps({"choices": [{"delta": {"content": "word "}}], "usage": usage})

    events = [*map(event, range(1, tokens + 1)), "[DONE]"]
    return "".join(f"data: {data}{line_end * 2}" for data in events)


@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
def test_every_kind_of_line_end_is_metered(start_gateway, scripted, account, line_end):
    scripted.answer = (200, "text/event-stream", counted_stream(1000, line_end))
    payer = Payer(start_gateway(scripted.url, "vllm"), account)
    cheated = payer.call(ask("hi", stream=True))
    assert (
        0 < price({"input": 5, "output": len(cheated.text.split())}) <= cheated.charged <= payer.used() == payer.total
    )
    paid = payer.call(ask("hi", stream=True), on_need=payer.top_up)
    assert (len(paid.text.split()), paid.charged) == (1000, price({"input": 5, "output": 1000}))


def test_output_in_an_error_or_with_no_usage_is_not_released(start_gateway, scripted, account):
    payer = Payer(start_gateway(scripted.url, "llama.cpp"), account)
    error = json.dumps({"error": {"message": "failed to parse: the secret answer"}})
    whole = json.dumps({"choices": [{"message": {"content": "the secret answer"}}]})
    answers = [
        (False, (500, "application/json", error)),
        (False, (200, "application/json", whole)),
        (False, (302, "application/json", whole)),
        (True, (200, "application/json", whole)),
        (True, (200, "text/event-stream", f"data: {error}\n\n")),
    ]
    for streams, scripted.answer in answers:
        haul = payer.call(ask("hi", stream=streams))
        assert "secret" not in f"{haul.text} {haul.events}" and (haul.status >= 500 or haul.is_cut)
        assert (haul.charged, int(haul.bill["credit"])) == (0, payer.total)


def test_a_response_is_not_stored_where_its_id_could_fetch_it(start_gateway, scripted, account):
    scripted.answer = (500, "application/json", "{}")
    payer = Payer(start_gateway(scripted.url, "vllm"), account)
    body = {"model": "tiny", "input": "hi", "stream": True, "store": True}
    payer.call(body, RESPONSES)
    assert scripted.requests[0][1]["store"] is False
    assert payer.offer({**body, "previous_response_id": "resp_1"}, RESPONSES).status_code == 400
    assert payer.http.get(f"{payer.gateway.url}{RESPONSES}/resp_1").status_code == 404


def test_a_stream_that_may_be_stored_pays_its_most_at_the_start(start_gateway, scripted, account):
    payer = Payer(start_gateway(scripted.url, "vllm", model='allow_fields = ["previous_response_id"]'), account)
    call = payer.offer({"model": "tiny", "input": "hi", "stream": True}, RESPONSES).json()["call"]
    assert call["first"] == call["most"]


def stock_clients(gateway, account, **limits):
    wallet = Wallet.from_key_file(account.key, account=account.id, per_run=1_000_000, **limits)
    options = {"api_key": "unused", "max_retries": 0, "http_client": paying_client(wallet)}
    return openai.OpenAI(base_url=f"{gateway.url}/v1", **options), anthropic.Anthropic(base_url=gateway.url, **options)


def test_a_default_call_that_does_not_stream_is_served(start_gateway, stand_in, account):
    gateway = start_gateway(stand_in)
    chat, _ = stock_clients(gateway, account)
    assert chat.chat.completions.create(**ask("tokens=900")).choices[0].message.content == numbered(900)
    charged = gateway.metric("till_received_total") - gateway.metric("till_owed")
    assert charged == price({"input": 17, "cached": 11, "written": 7, "output": 900})


@pytest.mark.parametrize("script, limits", [("crash=50", {}), ("quit=50", {}), ("", {"per_call": 5000})])
def test_stock_clients_do_not_take_a_broken_stream_for_a_whole_one(start_gateway, stand_in, account, script, limits):
    chat, messages = stock_clients(start_gateway(stand_in), account, **limits)
    with pytest.raises(openai.APIError):
        list(chat.chat.completions.create(**ask(script, stream=True)))
    with pytest.raises(anthropic.APIError):
        list(messages.messages.create(**ask(script, stream=True, max_tokens=2000)))
