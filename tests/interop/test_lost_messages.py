"""A payment, or its answer, is lost between the agent and the provider, or within the provider."""

import itertools
import sys
import threading
from http.server import BaseHTTPRequestHandler

import pytest

from meterline.voucher import new_call_id
from processes import PATIENCE_S, reserve_port, until
from receipts import decode, encode
from web import serve
from world import HERE, PRICE, Result, numbered


@pytest.mark.parametrize("loss", ["request", "answer", "proxy"])
def test_a_retry_gets_the_same_answer_and_no_second_charge(world, agent, account, tag, loss):
    assert agent.get(f"{world.gate}/work?tag={tag}", lose=[loss])[0].served
    assert (world.charged(account), agent.spent, world.work(tag)["calls"]) == (PRICE, PRICE, 1)


def test_a_retry_at_any_instance_gets_the_lost_receipt_and_no_other_call_does(world, account, tag):
    first, second = world.servers["gate"]
    terms, paying, other = world.terms(f"{first}/work"), new_call_id()[:-1] + "0", new_call_id()[:-1] + "1"

    def receipt(gate, call, seq):
        payment = world.payment(account, gate, terms, total=2 * PRICE, call=call, seq=seq)
        response = world.get(f"{gate}/work?tag={tag}", encode(payment))
        assert response.text == "work"
        return decode(response.headers["payment-response"])["extra"].get("receipt")

    lost, retries = receipt(first, paying, 1), itertools.count(2)
    # A gateway leaves it out if the hub is slow to answer.
    assert until(lambda: receipt(second, paying, next(retries)), "the receipt") == lost
    assert receipt(second, other, 2) is None


def test_a_payment_that_never_arrived_costs_nothing(world, agent, account, tag):
    url = f"{world.gate}/work?tag={tag}"
    assert agent.get(url, lose=["request", 429])[0].status == 429

    assert agent.get(url)[0].served
    assert world.charged(account) == agent.spent == PRICE

    assert agent.get(url)[0].served
    assert world.charged(account) == agent.spent == 2 * PRICE
    assert world.work(tag)["calls"] == 2


def test_a_payment_whose_answer_was_lost_is_not_taken_for_the_next(world, agent, account, tag):
    url = f"{world.gate}/work?tag={tag}"
    assert agent.get(url, lose=["answer", 429])[0].status == 429

    assert agent.get(url)[0].served
    assert world.charged(account) == agent.spent == 2 * PRICE
    assert world.work(tag)["calls"] == 2


@pytest.mark.parametrize("answer", ["answer", "proxy"])
def test_a_stream_outlives_lost_payments_and_answers(world, streamer, account, tag, answer):
    lose = [None, "request", None, answer]
    assert streamer.stream(world.gate, tag, 950, lose=lose) == [Result(numbered(950))]
    assert sum(payment["amount"] for payment in streamer.payments if payment["status"] != "refused") == 950
    # On a slow machine the lost answer is the last payment's, and the stream can end before its retry.
    unsure = [(n, payment["status"]) for n, payment in enumerate(streamer.payments) if payment["status"] != "paid"]
    was_last = sum(payment["amount"] for payment in streamer.payments[:3]) == 950
    assert not unsure or (was_last and unsure == [(2, "unknown")])
    assert world.charged(account) == streamer.spent == 950

    assert streamer.get(f"{world.gate}/work?tag={tag}")[0].served
    assert world.charged(account) == 950 + PRICE


@pytest.mark.parametrize(
    "kind, program, file", [("express", "node", "express.js"), ("fastapi", sys.executable, "fastapi_app.py")]
)
def test_a_success_that_a_middleware_never_heard_is_credit(world, account, tag, kind, program, file):
    answers, has_recovered = [], threading.Event()

    class LossyProxy(BaseHTTPRequestHandler):
        """It loses the answers to the first settlement and to the call that follows it."""

        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            answer = world.http.request(self.command, world.facilitators[0] + self.path, content=body)
            if self.path == "/settle":
                answers.append(answer.json().get("errorReason", "success"))
                world.receipts.add(answer.json().get("extra", {}).get("receipt", ""))
                if len(answers) <= 2:
                    return
                has_recovered.set()
            self.send_response(answer.status_code)
            self.send_header("content-length", len(answer.content))
            self.end_headers()
            self.wfile.write(answer.content)

        do_POST = do_GET

    proxy = serve(LossyProxy)
    arguments = [f"http://127.0.0.1:{proxy.server_port}", world.upstream, reserve_port()]
    service = world.spawn(f"lossy-{kind}", program, HERE / "servers" / file, *arguments)
    url, origin = f"{service.url}/work?tag={tag}", world.servers[kind][0]
    first = encode(world.payment(account, origin, world.terms(url), total=PRICE))
    assert world.get(url, first).status_code != 200
    assert has_recovered.wait(PATIENCE_S)
    assert answers == ["success", "meterline_cancelled", "meterline_cancelled"]

    second = world.get(url, encode(world.payment(account, origin, world.terms(url), total=PRICE)))
    assert (second.text, decode(second.headers["payment-response"])["extra"]["credit"]) == ("work", "0")
    assert (world.charged(account), world.work(tag)["calls"]) == (PRICE, 1)
    service.stop()
    proxy.shutdown()


def test_an_answer_whose_payment_lost_its_reply_is_fetched_within_the_ceiling(world, streamer, account, tag):
    call = dict(way="openai chat whole", url=world.gate, model="counter", max_tokens=1000, prompt=f"tag={tag}")
    assert streamer.begin(account, per_call=1100).call(call, lose=[None, "answer"]) == [Result(numbered(1000))]
    assert (world.charged(account), world.work(tag)["calls"]) == (1000, 1)


@pytest.mark.deposit(1000)
@pytest.mark.parametrize(
    "limits, lose",
    [
        ({"per_call": 2000}, ["answer"]),
        ({"per_call": 1000}, ["answer"]),
        ({"per_run": 1000}, ["answer"] * 2),
        ({"per_call": 1000}, ["proxy"]),
        ({"per_call": 1000}, ["request"]),
        ({"per_call": 1000}, ["answer"] * 6),
    ],
    ids=["deposit", "ceiling", "budget, lost twice", "behind a proxy", "never paid", "a longer outage"],
)
def test_an_answer_that_took_the_last_unit_is_fetched_after_a_lost_reply(world, streamer, account, tag, limits, lose):
    call = dict(way="openai chat whole", url=world.gate, model="counter", max_tokens=1000, prompt=f"tag={tag}")
    assert streamer.begin(account, **limits).call(call, lose=[None, *lose]) == [Result(numbered(1000))]
    assert (world.charged(account), streamer.spent, world.work(tag)["calls"]) == (1000, 1000, 1)


@pytest.mark.parametrize("style, lose", [("whole", [429, *[409] * 5]), ("stream", [503] * 5)], ids=["due", "need"])
def test_a_call_outlasts_a_proxy_that_turns_its_payment_away(world, streamer, account, tag, style, lose):
    call = dict(way=f"openai chat {style}", url=world.gate, model="counter", max_tokens=150, prompt=f"tag={tag}")
    assert streamer.call(call, lose=[None, *lose]) == [Result(numbered(150))]
    assert (world.charged(account), streamer.spent) == (150, 150)


def test_a_restarted_agents_guess_leaves_room_for_all_of_its_call(world, streamer, account, tag):
    call = dict(way="openai chat whole", url=world.gate, model="counter", max_tokens=1000, prompt=f"tag={tag}")
    for _ in range(2):
        assert streamer.begin(account, per_call=1000).call(call) == [Result(numbered(1000))]
    assert world.charged(account) == 2000


def test_a_wallet_names_the_calls_whose_answers_it_missed_and_no_others(world, agent):
    world.http.get(f"{world.dishonest}/named")
    stream = {"model": "counter", "messages": [], "stream": True}
    for trick in ["impostor", "silent", "bad-gateway", "half"]:
        agent.get(f"{world.dishonest}/{trick}")
    for trick in ["half", "honest"]:
        agent.post(f"{world.dishonest}/{trick}/v1/chat/completions", stream)
    agent.get(f"{world.dishonest}/impostor")
    named = dict(world.http.get(f"{world.dishonest}/named").json())
    calls = list(named)
    assert (len(calls), set(named[calls[-1]])) == (7, set(calls[1:5]))
