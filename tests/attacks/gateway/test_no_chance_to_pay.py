"""Honest payers at a gateway that is full, at its cap, paused or stopping, or whose hub is away."""

import json
import resource
import signal
import socket
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing

import pytest

from meterline import paying_client
from parties import CHAT, Payer, ask, charged, read_stream, wallet_of
from processes import PATIENCE_S, until
from props import add_routes, is_readable, paused, paused_hub, paused_validators, send, serving, status_of
from receipts import decode
from world import PRICE, numbered


@pytest.mark.parametrize("others_calls", [0, 13], ids=["control", "busy"])
def test_a_silent_stream_at_a_busy_gateway_has_time_to_pay(world, start_gateway, stand_in, account, tag, others_calls):
    """Seven of eight places hold calls on which the server is working, so each wait for money may last 2 s."""
    gateway = start_gateway(stand_in, "vllm", "max_connections = 16\npayment_timeout_s = 8")
    others = [Payer(gateway, it) for it in world.open_accounts([1_000_000] * 2)]

    def wait_for_the_server(honest, tag):
        with honest.begin(ask(f"tag={tag} hold=0 tokens=5", stream=True)) as stream:
            timer = threading.Timer(6, lambda: world.http.get(f"{stand_in}/release", params={"tag": tag}))
            timer.start()
            haul = read_stream(stream, honest.top_up)
            timer.join()
        return haul.text, haul.events[-1].get("code")

    for number in range(others_calls):
        # Each hangs up, and its call goes on without a connection.
        with others[number % 2].begin({**ask(f"tag={tag} hold=0", stream=True), "max_tokens": 9}, "/v1/messages"):
            pass
    assert wait_for_the_server(Payer(gateway, account), f"{tag}b") == (numbered(5), None)


@pytest.mark.parametrize("method", ["POST", "PUT"], ids=["control", "cost header"])
def test_stalled_uploads_to_a_route_with_a_cost_header_do_not_shorten_an_honest_payers_time(
    world, start_gateway, stand_in, account, tag, method
):
    gateway = start_gateway(stand_in, settings="max_connections = 32", model="prepay_percent = 0")
    add_routes(gateway, '{ method = "PUT", path = "/work", most = 250, cost_header = "x-cost" }')
    hogs = [Payer(gateway, it) for it in world.open_accounts([100 * PRICE] * 4)]
    honest = Payer(gateway, account)

    def pay_late(need):
        time.sleep(4)
        return honest.top_up(need)

    with ExitStack() as stack:
        for number in range(28):
            headers = {"content-length": 9, **hogs[number % 4].pay(gateway.terms, PRICE)}
            stack.enter_context(send(gateway, f"{method} /work?tag={tag}&ms=600000", headers))
            until(lambda calls=number + 1: world.work(tag)["calls"] == calls, "the API to begin")
        assert honest.call(ask(""), on_need=pay_late).status == 200


def test_a_full_gateway_serves_each_paid_request_or_gives_credit(world, start_gateway, stand_in, account, tag):
    """One hog holds half of the places, so an honest payer's ninth call and those after it get none."""
    gateway = start_gateway(stand_in, settings="max_connections = 32")
    honest, hog = Payer(gateway, account), Payer(gateway, world.open_accounts([100 * PRICE])[0])
    with ExitStack() as stack:

        def begin(payer, line, headers):
            calls = world.work(tag)["calls"]
            call = stack.enter_context(send(gateway, line, {**headers, **payer.pay(gateway.terms, PRICE)}))
            until(lambda: world.work(tag)["calls"] > calls or is_readable(call), "the API to begin, or a refusal")
            return call

        stalled = (f"POST /work?tag={tag}&ms=600000", {"content-length": 9})
        for _ in range(16):
            begin(hog, *stalled)
        calls = [begin(honest, f"GET /work?tag={tag}&ms=6000", {}) for _ in range(12)]
        for _ in range(3):
            begin(hog, *stalled)
        stack.enter_context(socket.create_connection(("127.0.0.1", gateway.port))).sendall(b"GET /free HTTP/1.1\r\n")
        served = sum(call.recv(12) == b"HTTP/1.1 200" for call in calls)
    credit = int(decode(honest.buy_work().headers["payment-response"])["extra"]["credit"])
    assert served >= 8 and served * PRICE + credit == len(calls) * PRICE, f"{served} were served"


def test_a_gateway_that_is_stopping_takes_the_payments_of_its_streams(world, start_gateway, stand_in, account, tag):
    gateway = start_gateway(stand_in, "vllm")
    payer = Payer(gateway, account)
    with payer.begin(ask(f"tag={tag} hold=10 tokens=500 batch=10", stream=True)) as stream:
        gateway.process.child.terminate()
        until(lambda: not gateway.is_ready(), "the signal")
        assert payer.offer(ask("")).status_code == 503
        world.http.get(f"{stand_in}/release", params={"tag": tag})
        assert read_stream(stream, payer.top_up).text == numbered(500)
    assert gateway.process.child.wait(PATIENCE_S) == 0


def test_a_voucher_that_was_refused_is_not_sent_again_after_a_kill(world, start_gateway, stand_in, account):
    """The voucher is beyond the deposit. While its hub refuses it, another process holds up the store's writer."""
    gateway = start_gateway(stand_in)
    payer = Payer(gateway, account)
    assert payer.buy_work().status_code == 200
    [file] = gateway.folder.glob("*/provider.receipts")
    with closing(sqlite3.connect(file, timeout=PATIENCE_S)) as store:
        with paused_hub(world):
            call = send(gateway, "GET /work", payer.pay(gateway.terms, 100_000_000))
            until(lambda: gateway.metric("till_undecided") or is_readable(call), "the payment to leave")
            time.sleep(1)
            store.execute("BEGIN IMMEDIATE")
        time.sleep(3)
        with call:
            was_refused = is_readable(call)
            gateway.crash()
    assert not (was_refused and gateway.start().metric("till_undecided"))


@pytest.mark.parametrize("stream", [False, True])
def test_a_call_whose_payment_the_gateway_turns_away_is_free(start_gateway, stand_in, account, stream):
    """The first payment is within the cap, and the second is not. The price is that of hidden reasoning."""
    gateway = start_gateway(stand_in, settings="cap = 5000")
    payer = Payer(gateway, account)

    def try_to_pay(need):
        assert payer.top_up(need).status_code != 200
        payer.total -= int(need["amount"])
        payer.decline(need)

    assert payer.call(ask("reasoning=1900 batch=100 tokens=10", stream=stream), on_need=try_to_pay).text == ""
    until(lambda: gateway.metric("gate_unpaid_total"), "the bill")
    assert charged(gateway) == 0


def test_large_answers_that_become_due_while_their_payers_hub_is_paused_are_all_served(world, start_gateway, account):
    """Five answers of 60 MiB become due at once, which is more than the gateway would keep in memory."""
    has_begun, may_answer = threading.Semaphore(0), threading.Event()
    whole = json.dumps({"choices": [], "usage": {"prompt_tokens": 1, "completion_tokens": 1000}}).encode()

    def answer(handler):
        handler.read_body()
        has_begun.release()
        may_answer.wait(PATIENCE_S)
        handler.begin()
        handler.wfile.write(whole + b" " * (60 << 20))

    with serving(answer) as server, ThreadPoolExecutor(5) as threads:
        gateway = start_gateway(server)
        client = paying_client(wallet_of(account))
        calls = []
        for _ in range(5):
            calls.append(threads.submit(client.post, gateway.url + CHAT, json=ask("")))
            assert has_begun.acquire(timeout=PATIENCE_S)
        with paused_hub(world):
            may_answer.set()
            until(lambda: gateway.metric("gate_calls_total", "reported") == 5, "the answers")
        served = sum(call.result().status_code == 200 for call in calls)
    assert (served, charged(gateway)) == (5, 5 * 10_002)


@pytest.mark.parametrize("stream", [False, True])
def test_a_pause_of_the_gateway_is_not_the_payers_time_to_pay(start_gateway, stand_in, account, stream):
    gateway = start_gateway(stand_in, settings="payment_timeout_s = 5")
    payer = Payer(gateway, account)

    def pay_during_a_pause(need):
        if not gateway.metric("till_payments_total", "paid") > 1:
            gateway.process.child.send_signal(signal.SIGSTOP)
            threading.Timer(7, gateway.process.child.send_signal, [signal.SIGCONT]).start()
        return payer.top_up(need)

    haul = payer.call(ask("reasoning=1900 batch=100 tokens=10", stream=stream), on_need=pay_during_a_pause)
    assert (haul.status, haul.text) == (200, numbered(10))


def test_a_stream_whose_first_payment_is_under_way_at_a_stop_can_pay(world, start_gateway, stand_in, account):
    gateway = start_gateway(stand_in, "vllm")
    payer = Payer(gateway, account)
    assert payer.buy_work().status_code == 200
    with ThreadPoolExecutor(1) as threads, paused_hub(world):
        call = threads.submit(payer.call, ask("tokens=500 batch=10", stream=True), on_need=payer.top_up)
        until(lambda: gateway.metric("till_undecided"), "the payment")
        gateway.process.child.terminate()
        until(lambda: not gateway.is_ready(), "the signal")
    assert call.result().text == numbered(500)


def test_answers_whose_payments_meet_the_cap_together_are_free(world, start_gateway, account):
    """Six answers become due at once, with room under the cap for one."""
    has_begun, may_answer = threading.Semaphore(0), threading.Semaphore(1)
    whole = json.dumps({"choices": [], "usage": {"prompt_tokens": 1, "completion_tokens": 1000}}).encode()

    def answer(handler):
        handler.read_body()
        has_begun.release()
        may_answer.acquire()
        handler.begin()
        handler.wfile.write(whole)

    def call(account):
        return paying_client(wallet_of(account)).post(gateway.url + CHAT, json=ask("")).status_code

    accounts, calls = world.open_accounts([100_000] * 6), []
    with serving(answer) as server, ThreadPoolExecutor(6) as threads:
        gateway = start_gateway(server, settings="cap = 24000")
        assert call(account) == 200 and has_begun.acquire()
        until(lambda: gateway.metric("till_exposed", "0") == 0, "a root")
        with paused_validators(world):
            try:
                for it in accounts:
                    calls.append(threads.submit(call, it))
                    assert has_begun.acquire(timeout=PATIENCE_S)
            finally:
                may_answer.release(6)
            served = [it.result() for it in calls].count(200)
        until(
            lambda: gateway.metric("gate_calls_total", "reported") + gateway.metric("gate_calls_total", "none") == 7,
            "the bills",
        )
        assert charged(gateway) == (1 + served) * 10_002


def test_a_pause_of_the_gateway_is_not_taken_for_a_stalled_upload(start_gateway, account):
    has_half, gives_up = threading.Event(), threading.Event()

    def answer(handler):
        handler.rfile.read(2)
        has_half.set()
        gives_up.wait(PATIENCE_S)
        handler.begin(status=408, content_length="0")

    with serving(answer) as api:
        gateway = start_gateway(api)
        headers = {"content-length": 4, **Payer(gateway, account).pay(gateway.terms, PRICE)}
        with send(gateway, "POST /work", headers, b"bo") as call:
            assert has_half.wait(PATIENCE_S)
            with paused(gateway):
                gives_up.set()
                time.sleep(3)
            assert (status_of(call), charged(gateway)) == (408, 0)


def test_a_pause_of_the_gateway_does_not_lengthen_a_later_wait(world, start_gateway, stand_in, account, tag):
    """The payer has a second to pay, and does not. It would have eleven if the pause counted."""
    gateway = start_gateway(stand_in, "vllm", "payment_timeout_s = 1", "prepay_percent = 0")
    with Payer(gateway, account).begin(ask(f"tag={tag} hold=10 tokens=500 batch=10", stream=True)) as stream:
        with paused(gateway):
            time.sleep(10)
        world.http.get(f"{stand_in}/release", params={"tag": tag})
        began = time.monotonic()
        assert read_stream(stream, lambda need: None).events[-1]["code"] == "payment_timeout"
        assert time.monotonic() - began < 10


@pytest.mark.parametrize("streams", [False, True])
def test_a_lost_voucher_does_not_use_up_a_calls_time_to_pay(start_gateway, stand_in, account, streams):
    gateway = start_gateway(stand_in, settings="payment_timeout_s = 5")
    payer = Payer(gateway, account)

    def pay_behind_a_gap(need):
        payer.total += PRICE
        return payer.top_up(need)

    haul = payer.call(ask("tokens=900", stream=streams), on_need=pay_behind_a_gap)
    assert (haul.text, gateway.metric("till_owed")) == (numbered(900), payer.total - haul.charged)


def test_a_payer_cannot_hold_its_place_with_payments_that_are_always_short(start_gateway, stand_in, account):
    gateway = start_gateway(stand_in, settings="payment_timeout_s = 2")
    payer = Payer(gateway, account)

    def never_pay(need):
        until(lambda: payer.top_up({**need, "amount": 0}).status_code == 410, "the call's end")

    payer.call(ask("tokens=900", stream=True), on_need=never_pay)
    assert (gateway.metric("gate_streams"), payer.used()) == (0, payer.total)


def test_a_restarted_wallets_inquiry_outlasts_an_outage_of_its_hub(world, start_gateway, stand_in, account):
    """Its ceiling has no room for a wrong guess."""
    gateway = start_gateway(stand_in)
    assert Payer(gateway, account).buy_work().status_code == 200
    client = paying_client(wallet_of(account, per_call=PRICE))
    with ThreadPoolExecutor(1) as threads, paused_hub(world):
        call = threads.submit(client.get, f"{gateway.url}/work")
        outcomes = ["meterline_busy", "meterline_short"]
        until(lambda: any(gateway.metric("till_payments_total", it) for it in outcomes), "the first inquiry's end")
    assert call.result().text == "work"


def test_a_large_answer_is_not_dropped_for_later_ones(start_gateway, stand_in, account):
    gateway = start_gateway(stand_in, settings="payment_timeout_s = 600")
    payer, dues = Payer(gateway, account), []
    for wait_s in [0, 0, 0, 0, 2.5]:
        time.sleep(wait_s)
        dues.append(payer.call(ask("tokens=1000 pad=60"), on_need=lambda due: None).due)
    statuses = [payer.top_up(due).status_code for due in dues]
    assert statuses == [200] * 5
    until(lambda: sum(gateway.metric("gate_calls_total", it) for it in ["reported", "none"]) == 5, "the bills")
    assert charged(gateway) == 5 * 10_059


@pytest.mark.parametrize("stream", [False, True])
def test_a_call_can_be_paid_at_the_bound_on_undecided_payments(world, start_gateway, stand_in, account, stream):
    """The hub is paused, so the account's earlier payments stay undecided."""
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    # A due call holds nothing, so the other calls must cost more than its first payment could buy.
    gateway = add_routes(start_gateway(stand_in), '{ path = "/dear", per_request = 1_000_000 }')
    payer, dear = Payer(gateway, account), {**gateway.terms, "amount": "1000000"}

    def pay_behind_the_others(need):
        if gateway.metric("till_payments_total", "paid") > 1:
            return payer.top_up(need)
        beyond_the_deposit = [payer.header(dear, 100_000_000, 1_000_000) for _ in range(2100)]
        with ExitStack() as calls, ThreadPoolExecutor(1) as threads:
            with paused_hub(world):
                for header in beyond_the_deposit:
                    calls.enter_context(send(gateway, "GET /dear", {"payment-signature": header}))
                    time.sleep(0.002)
                until(lambda: gateway.metric("till_payments_total", "meterline_busy"), "the bound")
                assert gateway.metric("till_undecided") <= 2048
                payment = threads.submit(payer.top_up, need)
                # One that is turned away is answered at once.
                wait([payment], timeout=2)
            assert payment.result().status_code == 200, payment.result().text
            return payment.result()

    haul = payer.call(ask("reasoning=1900 batch=100 tokens=10", stream=stream), on_need=pay_behind_the_others)
    assert haul.text == numbered(10)


def test_an_answer_that_becomes_due_at_a_stopping_gateway_can_be_paid(start_gateway, stand_in, account):
    gateway = start_gateway(stand_in)
    payer = Payer(gateway, account)

    def pay_after_the_signal(due):
        gateway.process.child.terminate()
        time.sleep(0.2)
        return payer.top_up(due)

    assert payer.call(ask("tokens=900"), on_need=pay_after_the_signal).text == numbered(900)
    assert gateway.process.child.wait(PATIENCE_S) == 0
