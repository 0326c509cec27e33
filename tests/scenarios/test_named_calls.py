"""A call with an `Idempotency-Key` is made once, and one that has failed is made again."""

import signal
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import httpx2
import pytest

from callers import signer_for
from fleet import require, until, within
from gateways import CHAT, Api, Gateway, settlement
from meterline import PayingTransport, Wallet, new_call_id, paying_client
from test_retention import AN_HOUR_LATER
from test_silent_requests import start_proxy, wallet_of
from test_wallet_restarts import NODE, run

ROUTE = 'route = [{ path = "/work", most = 250, cost_header = "x-cost" }]'
MODEL = 'server = "vllm"\nmodel = [{ name = "m", input = 0, output = "$%d / 1M" }]'


class Scripted(Api):
    def do_GET(self):
        self.server.seen.append(self.path)
        self.server.may_answer.wait(120)
        status, cost = self.server.script.pop(0) if self.server.script else (200, 250)
        self.send("work", status, x_cost=cost)


def name(minutes_old=0):
    return str(uuid.UUID(f"{time.time_ns() // 10**6 - int(60_000 * minutes_old):012x}70008000{0:012x}"))


def begin(fleet, *script):
    fleet.launch()
    gate = Gateway(fleet, Scripted).start(ROUTE)
    gate.api.script = list(script)
    return gate


def python(fleet, gate, key):
    return run(fleet, gate, 1000, **{"idempotency-key": key}).status_code


def node(fleet, gate, key, script=NODE):
    command = ["node", "--input-type=module", "--eval", script, fleet.folder / "payer.key", f"{gate.url}/work", key]
    return int(subprocess.check_output(command, timeout=60))


@pytest.mark.parametrize("minutes_old", [11, 3 * 24 * 60])
def test_a_key_that_was_made_long_before_its_first_try_names_one_call(fleet, minutes_old):
    gate, key = begin(fleet), name(minutes_old)
    assert ([it(fleet, gate, key) for it in (python, node, python)], len(gate.api.seen)) == ([200] * 3, 1)


def test_a_key_names_one_call_after_thousands_were_refused(fleet):
    gate, key, unused = begin(fleet), name(), new_call_id()
    signer = signer_for(fleet, gate.url)

    def refusal(call=None):
        return fleet.buy(gate.url, signer.header(0, seq=0, call=call or new_call_id()))[1]

    def has_its_first_id_expired():
        with ThreadPoolExecutor(16) as threads:
            list(threads.map(refusal, [None] * 256))
        return "meterline_expired" in refusal(unused[:12] + new_call_id()[12:])

    until("the store to drop the first refusals", has_its_first_id_expired, 900)
    for program in python, node, python:
        assert within(180, lambda: program(fleet, gate, key) == 200)  # noqa: B023
    assert (len(gate.api.seen), fleet.spent()) == (1, 250)


def test_a_new_run_makes_a_failed_call_again_and_finds_the_one_that_succeeded(fleet):
    gate, key = begin(fleet, (503, 0), (503, 0), (200, 0)), name()
    assert [it(fleet, gate, key) for it in (python, node, python, node)] == [503, 503, 200, 200]
    assert len(gate.api.seen) == 3


@pytest.mark.parametrize("payer, other, failures", [(python, node, 1), (python, node, 6), (node, python, 6)])
def test_a_success_is_found_although_the_failure_before_it_is_forgotten(fleet, shop, payer, other, failures):
    def restart_after(minutes):
        fleet.kill("gate", how=signal.SIGTERM)
        shop.database.sql(AN_HOUR_LATER.replace("1 hour", f"{minutes} minutes"))
        require(gate.starts(ROUTE), gate.log())

    fleet.launch()
    gate, key = Gateway(fleet, Scripted, store=shop.database.url()).start(ROUTE), name()
    gate.api.script = [(503, 0)] * (failures + 1)
    require([payer(fleet, gate, key) for _ in range(failures)] == [503] * failures)
    signer, unnamed, seqs = gate.signer("/work"), new_call_id(), count(1)

    def retry_unnamed():
        return settlement(gate.send("/work", signer.header(0, call=unnamed, seq=next(seqs)))).get("errorReason")

    require(retry_unnamed() is None)
    restart_after(5)
    require(payer(fleet, gate, key) == 200)
    restart_after(11)
    until("a later failure to be forgotten", lambda: retry_unnamed() == "meterline_expired")
    shop.database.sql("DELETE FROM meterline.answer WHERE until_ms < meterline.now_ms()")
    assert (other(fleet, gate, key), len(gate.api.seen)) == (200, failures + 2)


UPLOAD = NODE.replace("{ headers", '{ method: "POST", body, headers').replace(
    "const paying", 'const body = new FormData();\nbody.append("file", new Blob(["a"]));\nconst paying'
)
LATER = "const now = Date.now;\nDate.now = () => now() + %d;\n"
#: It loses its first order's reply, after a duplicate has been served.
OVERTAKEN = """
import { payingFetch, Wallet } from "meterline";
const [key, url, name] = process.argv.slice(1);
const call = (inner) => payingFetch(Wallet.fromKeyFile(key, { account: "0/0", perRun: 1000 }), inner)(url, init);
const init = { headers: { "idempotency-key": name } };
let losses = 1;
async function lossy(url, init) {
  const response = await fetch(url, init);
  if (!init.headers.has("payment-signature") || losses-- <= 0) return response;
  await call(fetch);
  throw new TypeError("lost");
}
console.log((await call(lossy)).status);
"""


def test_a_form_is_the_same_call_whatever_its_boundary(fleet):
    class Uploads(Scripted):
        def do_POST(self):
            self.rfile.read(int(self.headers["content-length"]))
            self.do_GET()

    fleet.launch()
    gate, key = Gateway(fleet, Uploads).start(ROUTE), name()
    gate.api.script = []
    for client in paying_client(wallet_of(fleet)), start_proxy(fleet, gate.url):
        url = "/work" if str(client.base_url) else f"{gate.url}/work"
        gate.api.seen.clear()
        for text in b"a", b"b", b"a":
            answer = client.post(url, files={"file": text}, headers={"idempotency-key": key})
            require(answer.is_success, answer.text)
        assert len(gate.api.seen) == 2
    assert ([node(fleet, gate, key, UPLOAD) for _ in range(2)], len(gate.api.seen)) == ([200] * 2, 3)


def test_a_retry_fetches_its_answer_although_it_begins_at_a_later_id(fleet, monkeypatch):
    gate, key = begin(fleet), name(44.5)
    require(python(fleet, gate, key) == node(fleet, gate, key) == 200)
    assert node(fleet, gate, key, LATER % 31_000 + NODE) == 200
    monkeypatch.setattr("meterline.call_name.unix_ms", lambda: time.time_ns() // 10**6 + 31_000)
    assert (python(fleet, gate, key), len(gate.api.seen)) == (200, 1)


@pytest.mark.parametrize("minutes_old", [0, 12])
@pytest.mark.parametrize("payer", ["python", "node"])
def test_a_lost_order_is_repeated_although_a_duplicate_has_overtaken_it_or_its_id_is_old(fleet, payer, minutes_old):
    class Lossy(httpx2.HTTPTransport):
        def handle_request(self, request):
            response = super().handle_request(request)
            if "payment-signature" in request.headers and not gate.api.seen:
                require(python(fleet, gate, key) == 200)
                raise httpx2.ReadError("lost")
            return response

    gate, key = begin(fleet), name(minutes_old)
    if payer == "node":
        status = node(fleet, gate, key, OVERTAKEN)
    else:
        client = httpx2.Client(transport=PayingTransport(wallet_of(fleet), Lossy()), timeout=90)
        status = client.get(f"{gate.url}/work", headers={"idempotency-key": key}).status_code
    assert (status, len(gate.api.seen)) == (200, 1)


def test_another_wallets_answer_at_a_higher_price_is_no_false_bill(fleet):
    fleet.launch()
    gate, question = Gateway(fleet).start(MODEL % 1), {"model": "m", "messages": [{"role": "user", "content": "a"}]}
    wallets = [Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5) for _ in range(2)]
    early, late = map(paying_client, wallets)
    require(early.post(gate.url + CHAT, json=question).is_success)
    gate.reload(MODEL % 2)
    headers = {"idempotency-key": name()}
    assert [it.post(gate.url + CHAT, json=question, headers=headers).status_code for it in (late, early)] == [200, 200]


def test_the_proxy_runs_a_named_call_once_although_it_is_free_and_its_retry_comes_early(fleet):
    gate = begin(fleet, (200, 0))
    gate.api.may_answer.clear()
    with start_proxy(fleet, gate.url) as client, ThreadPoolExecutor() as threads:
        client.headers["idempotency-key"] = "job"
        tries = [threads.submit(client.get, "/work") for _ in range(2)]
        until("the work", lambda: gate.api.seen)
        within(2, lambda: len(gate.api.seen) > 1)
        gate.api.may_answer.set()
        assert [it.result().text for it in tries] + [client.get("/work").text] == ["work"] * 3
    assert len(gate.api.seen) == 1


def test_small_uploads_of_unknown_length_hold_up_nobody_at_the_proxy(fleet):
    fleet.launch()
    gate, begun = Gateway(fleet).start('route = [{ path = "/work", per_request = 1 }]'), []

    def upload():
        yield b"{"
        begun.append(True)
        within(15, lambda: gate.api.seen)
        yield b"}"

    with start_proxy(fleet, gate.url) as client, ThreadPoolExecutor(17) as threads:
        uploads = [threads.submit(client.post, "/work", content=upload()) for _ in range(17)]
        until("the uploads", lambda: len(begun) == 17)
        assert client.post("/work", json={}, timeout=httpx2.Timeout(10)).is_success
        assert all(it.result().is_success for it in uploads)


@pytest.mark.parametrize("payer", ["python", "proxy"])
def test_a_named_call_that_timed_out_keeps_its_due_answer_through_other_calls(fleet, payer):
    class Model(Api):
        def answer(self, asked):
            self.server.may_answer.wait(120 * ("user" in asked))
            self.send('{"choices": [], "usage": {"prompt_tokens": 1, "completion_tokens": 900}}')

    fleet.launch()
    gate = Gateway(fleet, Model).start(MODEL % 1)
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5)
    client, url = (
        (paying_client(wallet), gate.url + CHAT) if payer == "python" else (start_proxy(fleet, gate.url), CHAT)
    )
    question = {"model": "m", "max_tokens": 1000, "messages": [{"role": "user", "content": "a"}]}
    named = {"json": {**question, "user": "a"}, "headers": {"idempotency-key": name()}}
    require(client.post(url, json=question).is_success)
    gate.api.may_answer.clear()
    with pytest.raises(httpx2.ReadTimeout):
        client.post(url, **named, timeout=3)
    gate.api.may_answer.set()
    assert all(client.post(url, **it).is_success for it in [{"json": question}] * 3 + [named])
    assert len(gate.api.seen) == 5


def test_a_key_that_is_nearly_spent_fetches_the_answer_that_it_has_paid_for(fleet):
    fleet.launch()
    client = start_proxy(fleet, Gateway(fleet).start(MODEL % 1).url, " budget=100")
    question = {"model": "m", "max_tokens": 1000, "messages": [{"role": "user", "content": "a"}]}
    for key, most, status in ("a", 1000, 200), ("b", 10, 200), ("a", 1000, 200), ("c", 1000, 402):
        answer = client.post(CHAT, json={**question, "max_tokens": most}, headers={"idempotency-key": key})
        assert answer.status_code == status, key
