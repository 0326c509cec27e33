"""Three gateways behind nginx, on PostgreSQL with a synchronous standby, serve eight wallets while everything fails."""

import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from threading import Event
from typing import NamedTuple

import httpx2

from fleet import PRICE, Api, require, until, within
from meterline import PayingTransport, Wallet

WALLETS = 8
#: A token costs 1, and a first payment is for 100. So each model call needs more payments, at any instance.
TOKENS = 300
MODELS = [f'{{ name = "{it}", input = 0, output = "$1 / 1M", max_output = 1000 }}' for it in ("whole", "stream")]
WORTH = {"fixed": PRICE, "whole": TOKENS, "stream": TOKENS}


class Service(Api):
    """It notes the name of each call that it works for, and puts that name in the answer."""

    def send(self, content_type, body):
        self.send_response(200)
        self.send_header("content-type", content_type)
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body.encode())

    def do_GET(self):
        self.server.worked.append(name := self.path.partition("?")[2])
        self.send("text/plain", name)

    def do_POST(self):
        question = json.loads(self.rfile.read(int(self.headers["content-length"])))
        self.server.worked.append(name := question["messages"][0]["content"])

        def part(kind, tokens):
            usage = {"prompt_tokens": 1, "completion_tokens": tokens}
            return json.dumps({"choices": [{"index": 0, kind: {"content": name}}] * bool(kind), "usage": usage})

        if not question["stream"]:
            return self.send("application/json", part("message", TOKENS))
        events = [*(part("delta", tokens) for tokens in range(50, TOKENS + 1, 50)), part("", TOKENS), "[DONE]"]
        self.send("text/event-stream", "".join(f"data: {event}\n\n" for event in events))


class Call(NamedTuple):
    name: str
    account: str
    kind: str
    #: The worth of what its payer got.
    got: int
    began: float
    ended: float
    said: str

    @property
    def is_whole(self):
        """A stream can break after its last token, while its charge is being saved."""
        return self.got == WORTH[self.kind] and (self.kind != "stream" or "[DONE]" in self.said)


def make_call(client, origin, name, account, kind):
    began, text = time.monotonic(), ""
    question = {"model": kind, "messages": [{"role": "user", "content": name}], "stream": kind == "stream"}
    request = ("GET", f"/work?{name}", None) if kind == "fixed" else ("POST", "/v1/chat/completions", question)
    try:
        with client.stream(request[0], origin + request[1], json=request[2]) as answer:
            for piece in answer.iter_text():
                text += piece if answer.is_success else piece.replace(name, "")
    except httpx2.TransportError as error:
        text += repr(error)
    got = text.count(name) * (50 if kind == "stream" else WORTH[kind])
    return Call(name, account, kind, got, began, time.monotonic(), text[-300:])


def fail_over_the_hub(fleet):
    replicas = [f"hub0-{n}" for n in range(3)]
    until("the hub's replicas", lambda: all(map(fleet.is_ready, replicas)))
    leader = until("a leader", lambda: next((it for it in replicas if fleet.metrics(it).get("leading")), None))
    fleet.kill(leader)
    return leader


def test_every_unit_is_work_or_credit_while_instances_the_database_and_the_hub_fail_over(fleet, shop, trigger):
    fleet.launch(replicas=3)
    accounts = {"0/0": "payer", "0/1": "other"}
    for key in accounts.values():
        fleet.do(f"deposit {10**8} --hub 0 --key {key}.key")
    standby, origin = shop.database.standby(fleet.address()), shop.nginx(3)
    shop.serve(Service).worked = worked = []
    settings = f'origins = ["{origin}"]\nserver = "vllm"\nmodel = [{", ".join(MODELS)}]'
    for n in range(3):
        shop.start(n, settings)
    calls, faults, is_over = [], [], Event()

    def agent(number):
        account = f"0/{number % 2}"
        wallet = Wallet.from_key_file(fleet.folder / f"{accounts[account]}.key", account=account, per_run=10**8)
        with httpx2.Client(transport=PayingTransport(wallet), timeout=90) as client:
            for turn in count(number):
                calls.append(make_call(client, origin, f"call-{number}-{turn}.", account, [*WORTH][turn % 3]))
                if is_over.wait(0.1):
                    return

    def suffer(fault):
        """Each fault lasts until every wallet has had a whole answer to a later call."""
        began, result, since = time.monotonic(), fault(), time.monotonic()
        served = lambda: {it.name.split("-")[1] for it in calls if it.began > since and it.is_whole}  # noqa: E731
        assert within(60, lambda: len(served()) == WALLETS), calls[-WALLETS:]
        faults.append((began, time.monotonic()))
        return result

    with ThreadPoolExecutor(WALLETS) as threads:
        agents = [threads.submit(agent, number) for number in range(WALLETS)]
        try:
            until("some calls", lambda: len(calls) > 10 * WALLETS)
            for n in range(3 * trigger):
                suffer(lambda: shop.kill(n))  # noqa: B023
                shop.start(n, settings)
                if n == 1:
                    suffer(lambda: (shop.database.pause(), standby.promote()))
                else:
                    fleet.start(suffer(lambda: fail_over_the_hub(fleet)))
            time.sleep(10)  # The last lease ends, and the wallets report what went unanswered.
        finally:
            is_over.set()
        for it in agents:
            it.result()

    fleet.claim()
    paid = sum(int(fleet.json(f"status --key {key}.key")["account"]["spent"]) for key in accounts.values())
    assert within(30, lambda: shop.books()[0] == paid), f"{paid} was paid: {shop.books()}"
    assert within(30, lambda: shop.books()[1] + shop.metrics(0)["till_owed"] == paid == fleet.balance("payee"))
    assert (said := shop.run("statement")).code == 0, said
    check_the_work(calls, worked, faults, fleet.json(shop.line("sales"))["sold"])


def check_the_work(calls, worked, faults, sales):
    require(len(calls) > 10 * WALLETS)
    assert len(set(worked)) == len(worked), "a call was worked for twice"
    failed = [it for it in calls if not it.is_whole]
    print(f"{len(failed)} of {len(calls)} calls failed; the faults lasted {[round(b - a, 1) for a, b in faults]} s")
    assert not [it for it in failed if not any(it.began < end and begin < it.ended for begin, end in faults)]
    # Only a call that is under way at a fault can be worked for and not be answered.
    unanswered = [it for it in failed if it.name in worked]
    assert len(unanswered) <= WALLETS * len(faults), unanswered
    got, charged, in_doubt = Counter(), Counter(), Counter()
    for call in calls:
        got[call.account, call.kind] += call.got
    for sale in sales:
        charged[sale["payer"], sale["model"] or "fixed"] += int(sale["charged"])
    # A stream that breaks is charged its last checkpoint, which is within 100 tokens of what it released.
    for call in unanswered:
        in_doubt[call.account, call.kind] += 100 * (call.kind == "stream")
    for it in got | charged:
        assert abs(charged[it] - got[it]) <= in_doubt[it], f"{it}: charged {charged[it]} for {got[it]}; {unanswered}"
