"""A payer that is willing to pay for a model's answer gets it, or is charged nothing."""

import json
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler
from queue import Queue
from threading import Event

import httpx2
import pytest

from callers import Signer
from fleet import PRICE, require, until, within
from meterline import PayingTransport, Wallet
from proxies import Narrow

MODEL = 'name = "tiny", input = 0, output = "$1 / 1M", max_output = 10000'
#: The first payment of each call. A token costs 1.
FIRST = 1000


class Model(BaseHTTPRequestHandler):
    """The prompt is the number of tokens to write."""

    def do_POST(self):
        tokens = int(json.loads(self.rfile.read(int(self.headers["content-length"])))["messages"][0]["content"])
        self.server.on_work()
        body = json.dumps({"choices": [], "usage": {"prompt_tokens": 1, "completion_tokens": tokens}}).encode()
        self.send_response(200)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class StreamingModel(Model):
    """It writes 2,000 tokens, in two halves."""

    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        self.send_response(200)
        self.send_header("content-type", "text/event-stream")
        self.end_headers()
        for tokens in [1000, 2000]:
            usage = {"prompt_tokens": 1, "completion_tokens": tokens}
            event = {"choices": [{"index": 0, "delta": {"content": "word"}}], "usage": usage}
            self.wfile.write(f"data: {json.dumps(event)}\n\n".encode())
            self.server.on_work()
        self.wfile.write(f"data: {json.dumps({'choices': [], 'usage': usage})}\n\ndata: [DONE]\n\n".encode())


def model_gate(fleet, model=Model, settings='server = "vllm"', terms=""):
    fleet.start_api(model)
    return fleet.gate(settings=f"{settings}\nmodel = [{{ {MODEL}{terms} }}]")


def ask(gate, wallet, tokens, inner=None, **fields):
    with httpx2.Client(transport=PayingTransport(wallet, inner), timeout=90) as client:
        question = {"model": "tiny", "messages": [{"role": "user", "content": str(tokens)}], **fields}
        return client.post(f"{gate}/v1/chat/completions", json=question)


def charged(fleet):
    metrics = fleet.metrics("gate")
    return metrics["till_received_total"] - metrics["till_owed"]


def bills(fleet):
    return sum(count for name, count in fleet.metrics("gate").items() if name.startswith("gate_calls_total"))


def test_a_call_whose_payment_is_shed_in_an_overload_is_free(fleet, trigger):
    """Trigger: another payer sends more than the narrow link to the hub can answer, when the answer becomes due."""
    fleet.launch()
    fleet.json("deposit 1000 --hub 0 --key other.key")
    link, has_begun, may_answer = fleet.proxy_hub(Narrow), Event(), Event()
    gate = model_gate(fleet)
    fleet.api.on_work = lambda: (has_begun.set(), may_answer.wait(120))
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5)
    other = Signer(fleet, fleet.offer(gate), gate, "other", 1)
    with ThreadPoolExecutor(1) as threads, ExitStack() as others:

        def is_shed():
            for _ in range(100):
                request = others.enter_context(socket.create_connection((fleet.host, 8402)))
                # It is beyond the deposit, so it is never charged.
                header = other.header(2000)
                request.sendall(b"GET /work HTTP/1.1\r\nhost: shop\r\npayment-signature: %s\r\n\r\n" % header)
                time.sleep(0.005)
            return fleet.metrics("gate").get('till_payments_total{outcome="meterline_busy"}')

        call = threads.submit(ask, gate, wallet, 2 * FIRST)
        until("the model", has_begun.is_set)
        if trigger:
            link.pause_s = 0.1
            until("a payment to be shed", is_shed)
        may_answer.set()
        answer = call.result()
    until("the bill", lambda: bills(fleet))
    assert charged(fleet) == (2 * FIRST if answer.status_code == 200 else 0), answer.text


@pytest.mark.parametrize("credit, cost", [(500, 3 * FIRST - 1), (FIRST, 3 * FIRST)])
def test_a_first_payment_that_counts_on_credit_leaves_room_for_its_call(fleet, trigger, credit, cost):
    """Trigger: the wallet's other calls use up its credit, just before a call's first payment and just after it."""
    fleet.launch()
    gate, held = model_gate(fleet), Queue()
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5, per_call=3 * FIRST)

    def hold():
        held.put(may_answer := Event())
        may_answer.wait(120)

    def finish_another_call():
        if others:
            call, may_answer = others.pop()
            may_answer.set()
            require(call.result().status_code == 200)

    class AmongOthers(httpx2.HTTPTransport):
        def handle_request(self, request):
            is_struck = trigger and "payment-signature" in request.headers
            if is_struck:
                finish_another_call()
            response = super().handle_request(request)
            if is_struck:
                finish_another_call()
            return response

    with ThreadPoolExecutor() as threads:
        fleet.api.on_work = hold
        others = [(threads.submit(ask, gate, wallet, FIRST + credit), held.get(timeout=60)) for _ in range(2)]
        fleet.api.on_work = lambda: None
        require(ask(gate, wallet, FIRST - credit).status_code == 200)
        answer = ask(gate, wallet, cost, AmongOthers())
        while others:
            finish_another_call()
    until("the bills", lambda: bills(fleet) == 4)
    assert answer.status_code == 200, f"it was charged {charged(fleet) - 3 * FIRST - credit}, for {answer.text}"


def test_a_payment_that_comes_up_short_is_not_kept_for_a_call_that_never_pays_again(fleet, trigger):
    """Trigger: the short order has a place in its signer's queue for money."""
    fleet.launch()
    gate = fleet.gate()
    signer = Signer(fleet, fleet.offer(gate), gate)
    require("meterline_short" in fleet.buy(gate, signer.header(1, seq=int(trigger)))[1])
    assert within(30, lambda: fleet.buy(gate, signer.header(PRICE, seq=0))[0] == 200)


def test_an_answer_that_is_dropped_is_not_paid_for_with_credit(fleet, trigger):
    """Trigger: another call leaves credit while the wallet's owner makes up its mind to decline."""
    fleet.launch()
    gate = model_gate(fleet)

    def approve(payment):
        if payment.amount != FIRST and trigger:
            require(ask(gate, wallet, 0).status_code == 200)
        return payment.amount == FIRST

    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5, approve=approve)
    require("not_approved" in ask(gate, wallet, FIRST + 500).text)
    until("the bills", lambda: bills(fleet) == 1 + trigger)
    assert charged(fleet) == 0


def test_an_answer_is_paid_for_with_credit_that_came_after_it_was_due(fleet, trigger):
    """Trigger: another call turns most of the deposit into credit, while the owner approves the answer's payment."""
    fleet.launch()
    fleet.json(f"deposit {2 * FIRST + 100} --hub 0 --key other.key")
    gate = model_gate(fleet)

    def approve(payment):
        if payment.amount == 500 and trigger:
            require(ask(gate, wallet, 550).status_code == 200)
        return True

    wallet = Wallet.from_key_file(fleet.folder / "other.key", account="0/1", per_run=10**5, approve=approve)
    answer = ask(gate, wallet, FIRST + 500)
    assert (answer.status_code, charged(fleet)) == (200, FIRST + 500 + 550 * trigger), answer.text


def test_a_stream_outlasts_a_payment_whose_reply_never_comes(fleet, trigger):
    """Trigger: the reply to its first `need` is lost in silence. The next `need` comes at once."""
    fleet.launch()
    gate, has_paid = model_gate(fleet, StreamingModel), Event()
    fleet.api.on_work = lambda: has_paid.wait(120)

    class Muted(httpx2.HTTPTransport):
        def handle_request(self, request):
            response = super().handle_request(request)
            if "meterline-call" in request.url.params and not has_paid.is_set():
                has_paid.set()
                if trigger:
                    time.sleep(request.extensions["timeout"]["read"])
                    raise httpx2.ReadTimeout("no reply came")
            return response

    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5)
    assert ask(gate, wallet, 0, Muted(), stream=True).text.endswith("data: [DONE]\n\n")


def test_a_stream_that_its_hubs_outage_stops_is_charged_for_what_it_released(fleet, trigger):
    """Trigger: the hub is paused after the first of four events. The server reports its usage only at the end."""
    may_go_on, may_end = Event(), Event()

    class UncountedModel(Model):
        def do_POST(self):
            self.rfile.read(int(self.headers["content-length"]))
            self.send_response(200)
            self.send_header("content-type", "text/event-stream")
            self.end_headers()
            event = b'data: {"choices": [{"index": 0, "delta": {"content": "word"}}]}\n\n'
            self.wfile.write(event)
            may_go_on.wait(120)
            # At its top speed it could have written more by then than has been paid for.
            time.sleep(5)
            self.wfile.write(3 * event)
            may_end.wait(120 * trigger)
            usage = b'{"prompt_tokens": 1, "completion_tokens": 400}'
            self.wfile.write(b'data: {"choices": [], "usage": %s}\n\ndata: [DONE]\n\n' % usage)

    fleet.launch()
    gate = model_gate(fleet, UncountedModel, 'server = "generic"\npayment_timeout_s = 20', ", tokens_per_s = 300")
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**6)
    question, words = {"model": "tiny", "messages": [], "stream": True}, 0
    with httpx2.Client(transport=PayingTransport(wallet), timeout=90) as client, suppress(httpx2.ReadError):
        with client.stream("POST", f"{gate}/v1/chat/completions", json=question) as stream:
            for line in stream.iter_lines():
                words += line.count("word")
                if words and not may_go_on.is_set():
                    if trigger:
                        fleet.kill("hub0-0", how=signal.SIGSTOP)
                    may_go_on.set()
    may_end.set()
    until("the bill", lambda: bills(fleet))
    assert words == (1 if trigger else 4) and charged(fleet) <= 100 * words


def ask_behind_another_wallet(fleet, collisions, tokens, **limits):
    """The other wallet makes a call just before each of the first vouchers that would pay for the answer."""
    fleet.launch()
    gate, collisions = model_gate(fleet), iter(range(collisions))
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5, **limits)
    other = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5)

    class BehindTheOther(httpx2.HTTPTransport):
        def handle_request(self, request):
            if "meterline-call" in request.url.params and next(collisions, None) is not None:
                require(ask(gate, other, FIRST).status_code == 200)
            return super().handle_request(request)

    return ask(gate, wallet, tokens, BehindTheOther())


@pytest.mark.parametrize("due", [500, FIRST])
def test_a_call_is_answered_although_another_wallet_pays_from_its_account(fleet, trigger, due):
    """Trigger: six tries are overtaken. If the steps are equal, the two wallets sign the same vouchers."""
    answer = ask_behind_another_wallet(fleet, 6 * trigger, FIRST + due)
    assert answer.status_code == 200, answer.text


def test_a_call_within_its_ceiling_is_answered_although_another_wallet_overtakes_it(fleet, trigger):
    """Trigger: one try is overtaken, and the ceiling has no room for a second."""
    answer = ask_behind_another_wallet(fleet, int(trigger), 3 * FIRST - 1, per_call=3 * FIRST)
    assert answer.status_code == 200, answer.text
