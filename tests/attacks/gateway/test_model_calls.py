"""Honest payers of models: what a call is charged, slow prompts, and answers that wait for money."""

import json
import subprocess
import threading
import time
from contextlib import suppress

import httpx2
import openai
import pytest

from meterline import PayingTransport, paying_client
from parties import CHAT, Payer, ask, charged, read_stream, text_of, wallet_of
from processes import PATIENCE_S, until
from props import serving
from world import HERE, PRICE, numbered


def test_a_stream_that_a_restart_cuts_off_costs_no_more_than_a_whole_one(world, start_gateway, stand_in, account, tag):
    """The prompt has an image of 300 KB, which is few tokens."""
    gateway = start_gateway(stand_in, model="context = 200000")
    payer = Payer(gateway, account)
    image = {"type": "image_url", "image_url": {"url": "data:image/png;base64," + "A." * 200_000}}

    def prompt(script):
        return ask([{"type": "text", "text": f"tag={tag} tokens=20 {script}"}, image], stream=True)

    whole = payer.call(prompt(""), on_need=payer.top_up)
    with payer.begin(prompt("hold=10")) as stream:
        crash = threading.Timer(2, gateway.crash)
        haul = read_stream(stream, payer.top_up, on_text=lambda text: text == numbered(10) and crash.start())
        assert haul.text == numbered(10)
    gateway.process.child.wait()
    gateway.start()
    assert payer.total - gateway.metric("till_owed") - whole.charged <= whole.charged


def chat_client(gateway, wallet):
    return openai.OpenAI(base_url=f"{gateway.url}/v1", api_key="-", max_retries=0, http_client=paying_client(wallet))


def test_a_call_is_not_charged_more_than_its_most(start_gateway, account):
    """The template is longer than `template_tokens`, or the tokenizer expands some characters."""

    def answer(handler):
        tokens = int(json.loads(handler.read_body())["messages"][0]["content"])
        handler.begin()
        usage = {"prompt_tokens": tokens, "completion_tokens": 1}
        handler.wfile.write(json.dumps({"choices": [{"message": {"content": "a"}}], "usage": usage}).encode())

    with serving(answer) as server:
        gateway = start_gateway(server)
        wallet = wallet_of(account)
        chat = chat_client(gateway, wallet).chat.completions
        # This leaves some credit, as nearly every call does.
        chat.create(**ask("100"))
        before = charged(gateway)
        most = int(Payer(gateway, account).offer(ask("800", max_tokens=1)).json()["call"]["most"])
        with suppress(openai.APIError):
            chat.create(**ask("800", max_tokens=1))
        cost = charged(gateway) - before
        next_call = paying_client(wallet).post(gateway.url + CHAT, json=ask("100"))
    assert cost <= most and next_call.status_code == 200, f"{cost} of at most {most}, and then {next_call.text}"


def test_a_stream_with_an_image_is_not_charged_for_nothing_at_the_defaults(start_gateway, stand_in, account):
    """Only the default `context` bounds such a prompt, and so its hold is above the default ceiling."""
    gateway = start_gateway(stand_in, model="tokens_per_s = 2000")
    chat = chat_client(gateway, wallet_of(account)).chat.completions
    words, image = {"type": "text", "text": "tokens=50"}, {"type": "image_url", "image_url": {"url": "http://a/b"}}
    for prompt in [[words], [words, image]]:
        before, text = charged(gateway), ""
        with suppress(openai.APIError):
            for chunk in chat.create(**ask(prompt, stream=True)):
                text += chunk.choices[0].delta.content or ""
        until(lambda: gateway.metric("gate_streams") == 0, "the bill")
        assert (text, charged(gateway) - before) == (numbered(50), 559), f"{len(prompt)} parts"


STREAM = """
import { payingFetch, Wallet } from "meterline";
const [key, account, url, body] = process.argv.slice(1);
const paying = payingFetch(Wallet.fromKeyFile(key, { account, perRun: 1_000_000, perCall: 10_000 }));
console.log(await (await paying(url, { method: "POST", body })).text());
"""


def stream_with_node(account, url, body):
    command = ["node", "--input-type=module", "--eval", STREAM, account.key, account.id, url, json.dumps(body)]
    return subprocess.run(command, cwd=HERE, capture_output=True, text=True, timeout=PATIENCE_S).stdout


def stream_with_python(account, url, body):
    return paying_client(wallet_of(account, per_call=10_000)).post(url, json=body).text


@pytest.mark.parametrize("stream", [stream_with_node, stream_with_python])
def test_a_stream_whose_hold_passes_the_ceiling_is_served_at_its_price(start_gateway, stand_in, account, stream):
    """Its first payment is over 2,000, and the most that it could cost is over 20,000. The answers cost less."""
    gateway = start_gateway(stand_in)
    for tokens in [50, 700]:
        before = charged(gateway)
        lines = stream(account, gateway.url + CHAT, ask(f"tokens={tokens}", stream=True)).splitlines()
        text = "".join(text_of(json.loads(line[6:])) for line in lines if line.startswith("data: {"))
        assert (text, charged(gateway) - before) == (numbered(tokens), 59 + 10 * tokens)


def test_an_answer_that_was_paid_for_is_still_there_for_the_retry(start_gateway, stand_in, account):
    """The connection breaks just after the payment of a `due` has left, so the wallet pays again at once."""

    class Flaky(httpx2.HTTPTransport):
        breaks = 0

        def handle_request(self, request):
            response = super().handle_request(request)
            if "meterline-call" in request.url.params and self.breaks:
                self.breaks -= 1
                response.close()
                raise httpx2.ReadError("reset")
            return response

    gateway, network = start_gateway(stand_in), Flaky()
    client = httpx2.Client(transport=PayingTransport(wallet_of(account), network), timeout=PATIENCE_S)
    for network.breaks in [0, 1]:
        before = charged(gateway)
        response = client.post(gateway.url + CHAT, json=ask("tokens=1000"))
        assert (response.status_code, charged(gateway) - before) == (200, 10_059), response.text[:200]


class SlowUploads(httpx2.HTTPTransport):
    """A request's head leaves at once, and its body at 1 MB a second."""

    def handle_request(self, request):
        def trickle(body):
            for start in range(0, len(body), 100_000):
                time.sleep(0.1)
                yield body[start : start + 100_000]

        slow = httpx2.Request(request.method, request.url, headers=request.headers, content=trickle(request.read()))
        slow.headers.pop("transfer-encoding", None)
        return super().handle_request(slow)


def test_a_prompt_that_takes_four_seconds_to_upload_is_served_beside_other_calls(start_gateway, stand_in, account):
    gateway = start_gateway(stand_in, model="context = 10000")
    client = httpx2.Client(transport=PayingTransport(wallet_of(account), SlowUploads()), timeout=PATIENCE_S)
    body = ask("x " * 2_000_000, max_tokens=1)
    assert client.post(gateway.url + CHAT, json=ask("", max_tokens=1)).status_code == 200
    is_over, waits = threading.Event(), []

    def keep_buying():
        while not is_over.wait(0.2):
            began = time.monotonic()
            client.get(f"{gateway.url}/work")
            waits.append(time.monotonic() - began)

    thread = threading.Thread(target=keep_buying)
    thread.start()
    response = client.post(gateway.url + CHAT, json=body)
    is_over.set()
    thread.join()
    assert response.status_code == 200, f"{response.text}; the others waited up to {max(waits):.1f} s"


def test_a_slow_prompt_that_is_refused_leaves_its_payment_as_credit(start_gateway, stand_in, account):
    """A later call's voucher pays for both."""
    gateway = start_gateway(stand_in)
    payer = Payer(gateway, account)
    headers = payer.pay(payer.offer(ask("")).json()["accepts"][0], PRICE)

    def upload():
        yield b'{"model": '
        assert payer.buy_work().status_code == 200
        yield b'"unpriced"}'

    refused = payer.http.post(gateway.url + CHAT, content=upload(), headers=headers)
    assert (refused.status_code, gateway.metric("till_owed"), payer.used()) == (400, PRICE, PRICE)


def test_a_reader_is_told_at_once_though_the_gateway_must_read_on_for_a_report(start_gateway, stand_in, account, tag):
    """The wallet's decline is lost, so the gateway gives the stream up. The server is held, and has not finished."""

    class LosesDeclines(httpx2.HTTPTransport):
        def handle_request(self, request):
            return httpx2.Response(204) if request.method == "DELETE" else super().handle_request(request)

    gateway = start_gateway(stand_in, settings="payment_timeout_s = 1")
    transport = PayingTransport(wallet_of(account, per_call=5000), LosesDeclines())
    with pytest.raises(httpx2.ReadError, match="over_ceiling"):
        client = httpx2.Client(transport=transport, timeout=PATIENCE_S)
        client.post(gateway.url + CHAT, json=ask(f"tag={tag} hold=1000", stream=True))
    assert gateway.metric("gate_streams") == 1


def test_answers_that_are_kept_for_a_retry_do_not_push_a_new_one_out(world, start_gateway, stand_in):
    """The last payer's answer is the largest, so it holds the most."""
    gateway = start_gateway(stand_in)
    for number, account in enumerate(world.open_accounts([100_000] * 9)):
        payer = Payer(gateway, account)
        assert payer.call(ask(f"tokens=1000 pad={55 + number}"), on_need=payer.top_up).text == numbered(1000)
