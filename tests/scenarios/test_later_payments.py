"""A call's later payments meet the ordinary faults of a proxy, a hub or their gateway."""

import json
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import httpx2
import pytest

from fleet import require, until, within
from meterline import PayingTransport, Signer, Wallet
from meterline.messages import Terms, decode_header, encode_header
from test_model_calls import FIRST, MODEL, Model, StreamingModel, ask, bills, charged, model_gate


def is_later(request):
    return "meterline-call" in request.url.params


def test_a_stream_within_its_ceiling_outlasts_one_lost_reply(fleet, trigger):
    """Trigger: a proxy answers 502 in place of the reply to the first `need`. The call is worth 4,000 of 5,000."""
    has_paid = Event()

    class Bursts(Model):
        def do_POST(self):
            self.rfile.read(int(self.headers["content-length"]))
            self.send_response(200)
            self.send_header("content-type", "text/event-stream")
            self.end_headers()
            for tokens in [3000, 4000]:
                usage = {"prompt_tokens": 1, "completion_tokens": tokens}
                event = {"choices": [{"index": 0, "delta": {"content": "word"}}], "usage": usage}
                self.wfile.write(f"data: {json.dumps(event)}\n\n".encode())
                time.sleep(3)
            self.wfile.write(f"data: {json.dumps({'choices': [], 'usage': usage})}\n\ndata: [DONE]\n\n".encode())

    class Lossy(httpx2.HTTPTransport):
        def handle_request(self, request):
            response = super().handle_request(request)
            if is_later(request) and trigger and not has_paid.is_set():
                has_paid.set()
                return httpx2.Response(502)
            return response

    fleet.launch()
    gate, text = model_gate(fleet, Bursts), ""
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5, per_call=5000)
    question = {"model": "tiny", "messages": [], "stream": True}
    with httpx2.Client(transport=PayingTransport(wallet, Lossy()), timeout=90) as client, suppress(httpx2.ReadError):
        with client.stream("POST", f"{gate}/v1/chat/completions", json=question) as stream:
            for part in stream.iter_text():
                text += part
    until("the bill", lambda: bills(fleet))
    assert text.endswith("data: [DONE]\n\n"), f"charged {charged(fleet)} for {text[-250:]}"


def test_a_due_whose_request_is_cut_does_not_pay_for_other_calls(fleet, trigger):
    """Trigger: a proxy dies as it has passed the due on, and is back 8 s later. Another call comes first then."""
    fleet.launch()
    gate, is_cut = model_gate(fleet), Event()
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5, per_call=5000)

    class Dying(httpx2.HTTPTransport):
        def handle_request(self, request):
            if is_later(request) and not is_cut.is_set():
                is_cut.set()
                fleet.kill("hub0-0", how=signal.SIGSTOP)
                with socket.create_connection((fleet.host, 8402)) as connection:
                    path, header = request.url.raw_path.decode(), request.headers["payment-signature"]
                    head = f"POST {path} HTTP/1.1\r\nhost: shop\r\npayment-signature: {header}\r\n\r\n"
                    connection.sendall(head.encode())
                    time.sleep(0.5)
                fleet.kill("hub0-0", how=signal.SIGCONT)
                time.sleep(8)
                if trigger:
                    require(ask(gate, wallet, 4000).status_code == 200)
                return httpx2.Response(502)
            return super().handle_request(request)

    answer = ask(gate, wallet, 4000, Dying())
    until("the bills", lambda: bills(fleet) == 1 + trigger)
    assert answer.status_code == 200, f"charged {charged(fleet) - 4000 * trigger} for {answer.text}"


def test_a_stream_that_its_gateways_stop_cuts_off_is_charged_for_what_it_released(fleet, trigger):
    """Trigger: the gateway is stopped while a stream waits for its paused hub. Else the stream times out."""
    may_go_on, has_ended = Event(), Event()

    class UncountedModel(Model):
        def do_POST(self):
            self.rfile.read(int(self.headers["content-length"]))
            self.send_response(200)
            self.send_header("content-type", "text/event-stream")
            self.end_headers()
            event = b'data: {"choices": [{"index": 0, "delta": {"content": "%s"}}]}\n\n'
            # The first token takes its time.
            time.sleep(8)
            self.wfile.write(event % b"word")
            may_go_on.wait(120)
            time.sleep(6)
            self.wfile.write(400 * (event % (b"word" * 10)))
            usage = b'{"prompt_tokens": 1, "completion_tokens": 4001}'
            self.wfile.write(b'data: {"choices": [], "usage": %s}\n\ndata: [DONE]\n\n' % usage)
            has_ended.set()

    def stop():
        has_ended.wait(120)
        if trigger:
            fleet.kill("gate", how=signal.SIGTERM)

    fleet.launch()
    gate = model_gate(fleet, UncountedModel, 'server = "generic"\npayment_timeout_s = 20', ", tokens_per_s = 300")
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**6)
    question, words = {"model": "tiny", "messages": [], "stream": True}, 0
    with ThreadPoolExecutor() as threads, httpx2.Client(transport=PayingTransport(wallet), timeout=90) as client:
        threads.submit(stop)
        with suppress(httpx2.ReadError), client.stream("POST", f"{gate}/v1/chat/completions", json=question) as stream:
            for line in stream.iter_lines():
                words += line.count("word")
                if words and not may_go_on.is_set():
                    fleet.kill("hub0-0", how=signal.SIGSTOP)
                    may_go_on.set()
    sales = fleet.json(f"sales --key shop.key --receipts {fleet.store()}")
    cost = sum(int(it["charged"]) for it in sales["sold"])
    assert cost <= words + 100, f"charged {cost} for {words} tokens"


def test_other_calls_that_sign_its_totals_do_not_use_up_a_ceiling(fleet, trigger):
    """Trigger: a proxy turns away the payment below a due, and a call that uses credit takes some of its totals."""
    fleet.launch()
    gate, is_signed, is_refused, dues = model_gate(fleet), Event(), Event(), []

    def leave_credit():
        fleet.api.on_work = lambda: None
        require(ask(gate, wallet, FIRST - 10 * trigger).status_code == 200)

    def approve(payment):
        if payment.amount > FIRST and not dues:
            dues.append(threads.submit(ask, gate, wallet, 100, Refusing(), max_tokens=100))
            require(is_signed.wait(60))
        return True

    class Refusing(httpx2.HTTPTransport):
        def handle_request(self, request):
            if "payment-signature" not in request.headers:
                return super().handle_request(request)
            is_signed.set()
            is_refused.wait(60)
            return httpx2.Response(429)

    class Overtaken(httpx2.HTTPTransport):
        def handle_request(self, request):
            if is_later(request) and not is_refused.is_set():
                is_refused.set()
                require(dues[0].result().status_code == 429)
                require(ask(gate, wallet, 590, max_tokens=3000).status_code == 200)
            return super().handle_request(request)

    fleet.api.on_work = leave_credit
    key = fleet.folder / "payer.key"
    wallet = Wallet.from_key_file(key, account="0/0", per_run=10**5, per_call=4100, approve=approve)
    with ThreadPoolExecutor() as threads:
        answer = ask(gate, wallet, 4000, Overtaken())
    until("the bills", lambda: bills(fleet) == 3)
    assert answer.status_code == 200, f"it was charged {charged(fleet) - FIRST + 10 * trigger - 590}: {answer.text}"


def test_an_answer_that_credit_has_made_cheaper_is_still_paid_for(fleet, trigger):
    """Trigger: a due of 1,000 is lost, and credit then leaves only 10 of it. Another wallet overtakes both vouchers."""
    fleet.launch()
    gate, has_begun, may_answer, dues = model_gate(fleet), Event(), Event(), []
    wallet, other = (Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5) for _ in range(2))

    class Unlucky(httpx2.HTTPTransport):
        def handle_request(self, request):
            if trigger and is_later(request) and len(dues) < 2:
                dues.append(request)
                require(ask(gate, other, 10, max_tokens=10).status_code == 200)
                if not may_answer.is_set():
                    may_answer.set()
                    require(cheap.result().status_code == 200)
                    return httpx2.Response(502)
            return super().handle_request(request)

    with ThreadPoolExecutor() as threads:
        fleet.api.on_work = lambda: (has_begun.set(), may_answer.wait(120))
        cheap = threads.submit(ask, gate, wallet, 10)
        require(has_begun.wait(60))
        fleet.api.on_work = lambda: None
        answer = ask(gate, wallet, 2 * FIRST, Unlucky())
        may_answer.set()
    require(len(dues) == 2 * trigger, dues)
    assert answer.status_code == 200, answer.text


def test_a_restarted_wallets_dear_call_keeps_its_ceiling_behind_a_cheap_one(fleet, trigger):
    """Trigger: the dear call begins while the cheap one's first order is on its way. Else it begins afterwards."""
    fleet.launch()
    gate, has_ordered, may_go_on = model_gate(fleet), Event(), Event()
    key = fleet.folder / "payer.key"
    earlier, wallet = (Wallet.from_key_file(key, account="0/0", per_run=10**5, per_call=4500) for _ in range(2))
    require(ask(gate, earlier, 4000).status_code == 200)

    class Cheap(httpx2.HTTPTransport):
        def handle_request(self, request):
            if "payment-signature" in request.headers:
                has_ordered.set()
                may_go_on.wait(60 * trigger)
            return super().handle_request(request)

    class Dear(httpx2.HTTPTransport):
        def handle_request(self, request):
            if "payment-signature" in request.headers:
                may_go_on.set()
            return super().handle_request(request)

    with ThreadPoolExecutor() as threads:
        cheap = threads.submit(ask, gate, wallet, 100, Cheap(), max_tokens=100)
        require(has_ordered.wait(60) if trigger else cheap.result().status_code == 200)
        answer = ask(gate, wallet, 4000, Dear())
        require(cheap.result().status_code == 200)
    until("the bills", lambda: bills(fleet) == 3)
    assert answer.status_code == 200, f"charged {charged(fleet) - 4100} for {answer.text}"


def test_a_due_that_a_proxy_repeats_is_answered(fleet, trigger):
    """Trigger: a proxy loses the reply to a due and repeats the request. The wallet's next call is paid in between."""
    fleet.launch()
    gate, dues = model_gate(fleet), []
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5, per_call=5000)

    class Repeating(httpx2.HTTPTransport):
        def handle_request(self, request):
            if is_later(request) and not dues:
                dues.append(request)
                super().handle_request(request).close()
                if trigger:
                    require(ask(gate, wallet, 10, max_tokens=10).status_code == 200)
            return super().handle_request(request)

    answer = ask(gate, wallet, 4000, Repeating())
    assert answer.status_code == 200, f"charged {charged(fleet) - 10 * trigger} for {answer.text}"


def test_a_stream_that_has_released_nothing_is_free_if_its_gateway_is_stopped(fleet, trigger, monkeypatch):
    """Trigger: the call has been in the server's queue for half of the time to pay when it is cut off."""
    has_ended = Event()

    class Queued(Model):
        def do_POST(self):
            self.rfile.read(int(self.headers["content-length"]))
            self.send_response(200)
            self.send_header("content-type", "text/event-stream")
            self.end_headers()
            has_ended.wait(120)

    fleet.launch()
    monkeypatch.setattr("test_model_calls.MODEL", MODEL.replace("input = 0", 'input = "$1 / 1M"'))
    gate, text = model_gate(fleet, Queued), ""
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**6)
    question = {"model": "tiny", "messages": [{"role": "user", "content": "word " * 4000}], "stream": True}
    with httpx2.Client(transport=PayingTransport(wallet), timeout=90) as client, suppress(httpx2.ReadError):
        with client.stream("POST", f"{gate}/v1/chat/completions", json=question) as stream:
            time.sleep(22 * trigger)
            fleet.kill("gate", how=signal.SIGTERM)
            for part in stream.iter_text():
                text += part
    has_ended.set()
    sales = fleet.json(f"sales --key shop.key --receipts {fleet.store()}")
    cost = sum(int(it["charged"]) for it in sales["sold"])
    assert cost == 0, f"charged {cost} for {text}"


@pytest.mark.parametrize("loses_reply", [False, True])
def test_an_order_that_lands_late_does_not_use_up_a_ceiling(fleet, trigger, loses_reply):
    """Trigger: the payment below a due is late, and lands just before the due's voucher. Else just after."""
    fleet.launch()
    gate, dues, others = model_gate(fleet), [], []
    is_signed, may_land, may_answer = Event(), Event(), Event()
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5, per_call=4500)

    def begin_another_call():
        fleet.api.on_work = lambda: may_answer.wait(60)
        others.append(threads.submit(ask, gate, wallet, 10, Late(), max_tokens=2000))
        require(is_signed.wait(60))

    class Late(httpx2.HTTPTransport):
        def handle_request(self, request):
            if "payment-signature" in request.headers and not is_signed.is_set():
                is_signed.set()
                may_land.wait(60)
                if loses_reply:
                    threads.submit(super().handle_request, request)
                    until("the late voucher", lambda: fleet.spent() > FIRST)
                    return httpx2.Response(502)
            return super().handle_request(request)

    class Behind(httpx2.HTTPTransport):
        def handle_request(self, request):
            if is_later(request):
                dues.append(request)
                if len(dues) == 2 and trigger:
                    may_land.set()
                    until("the late voucher", lambda: fleet.spent() > FIRST)
            return super().handle_request(request)

    with ThreadPoolExecutor() as threads:
        fleet.api.on_work = begin_another_call
        answer = ask(gate, wallet, 4000, Behind())
        may_land.set()
        may_answer.set()
        require(others[0].result().status_code == 200)
    until("the bills", lambda: bills(fleet) == 2)
    assert answer.status_code == 200, f"charged {charged(fleet) - 10} for {answer.text}"


def test_a_retry_that_a_proxy_repeats_is_answered(fleet, trigger):
    """Trigger: a proxy loses and repeats both the due and the wallet's next order. Else only the due."""
    fleet.launch()
    gate, sent = model_gate(fleet), []
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5)

    class Repeating(httpx2.HTTPTransport):
        def handle_request(self, request):
            if is_later(request) and len(sent) < 1 + trigger:
                sent.append(request)
                super().handle_request(request).close()
            return super().handle_request(request)

    answer = ask(gate, wallet, 4000, Repeating())
    assert (answer.status_code, charged(fleet), fleet.spent()) == (200, 4000, 4000), answer.text


def test_a_charged_due_that_a_proxy_repeats_is_not_called_refused(fleet, trigger):
    """Trigger: a proxy loses the reply to a due and repeats the request."""
    fleet.launch()
    gate, sent, told = model_gate(fleet), [], []
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5, on_payment=told.append)

    class Repeating(httpx2.HTTPTransport):
        def handle_request(self, request):
            if is_later(request) and len(sent) < trigger:
                sent.append(request)
                super().handle_request(request).close()
            return super().handle_request(request)

    require(ask(gate, wallet, 4000, Repeating()).status_code == 200)
    said = [(it.amount, it.status, it.reason) for it in told]
    assert fleet.spent() <= sum(it.amount for it in told if it.status != "refused"), said


@pytest.mark.parametrize("pause_s", [0, 1], ids=["one need", "two needs"])
def test_a_streams_last_payment_that_a_proxy_repeats_is_not_called_refused(fleet, trigger, pause_s):
    """Trigger: a proxy loses the reply to a stream's last payment, and repeats it when the stream has ended."""
    fleet.launch()
    gate, told, repeated = model_gate(fleet, StreamingModel), [], []
    fleet.api.on_work = lambda: time.sleep(pause_s)
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5, on_payment=told.append)

    class Repeating(httpx2.HTTPTransport):
        def handle_request(self, request):
            if is_later(request) and trigger and not bills(fleet):
                repeated.append(request)
                super().handle_request(request).close()
                within(10, lambda: bills(fleet))
            return super().handle_request(request)

    require(ask(gate, wallet, 2000, Repeating(), stream=True).status_code == 200)
    until("the bill", lambda: bills(fleet))
    said = [(it.amount, it.status, it.reason) for it in told]
    require(bool(repeated) == trigger, "no payment was repeated")
    assert fleet.spent() <= sum(it.amount for it in told if it.status != "refused"), said


def test_a_stranger_who_knows_its_url_does_not_get_a_held_answer(fleet, trigger):
    """Trigger: the payer has come by credit since its answer was due."""
    fleet.launch()
    fleet.json("deposit 1500 --hub 0 --key other.key")
    gate, seen = model_gate(fleet), []
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5)
    stranger = Signer.from_file(fleet.folder / "other.key", "0/1")

    def approve(payment):
        if payment.amount == 500 and trigger:
            require(ask(gate, wallet, 10).status_code == 200)
        return True

    class Overheard(httpx2.HTTPTransport):
        def handle_request(self, request):
            if is_later(request) and not seen:
                payment = decode_header(request.headers["payment-signature"])
                ledger, call = Terms.parse(payment["accepted"]).ledger, request.url.params["meterline-call"]
                payment["payload"] = stranger.order(ledger, 0, 1500, gate, 1500, call, seq=9)
                headers = {"payment-signature": encode_header(payment)}
                seen.append(httpx2.post(request.url, headers=headers, timeout=60, trust_env=False))
            return super().handle_request(request)

    wallet.approve = approve
    require(ask(gate, wallet, 1500, Overheard()).status_code == 200)
    assert seen[0].status_code != 200, seen[0].text
