"""What each wallet does while a call is open: near its budget, when its caller leaves, and when it is stopped."""

import asyncio
import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fleet import until, within
from gateways import CHAT, Api, Gateway
from meterline import Wallet, async_paying_client, paying_client
from test_silent_requests import start_proxy, wallet_of
from test_tool_charges import SETTINGS, Tools, call

PATIENT = SETTINGS.replace("= 5", "= 300") % []
MODEL = """
payment_timeout_s = 10
route = [{ path = "/work", per_request = 10 }]
server = "vllm"
model = [{ name = "m", input = 0, output = "$1 / 1M" }]
"""
STREAM = {"model": "m", "stream": True, "max_tokens": 1000, "messages": [{"role": "user", "content": "a"}]}
NODE = """
import { payingFetch, Wallet } from "meterline";
const [key, url, body] = process.argv.slice(1);
const paying = payingFetch(Wallet.fromKeyFile(key, { account: "0/0", perRun: 500 }));
const post = (path, headers) => paying(url + path, { method: "POST", headers, body });
"""
BESIDE_ANOTHER = """
void paying(`${url}/work`);
await new Promise((go) => process.stdin.once("data", go));
console.log(await (await post("/v1/chat/completions")).text());
process.exit();
"""
LEAVES = """
const headers = { "mcp-session-id": "events work", "content-type": "application/json" };
await (await post("/mcp", headers)).body.cancel();
"""


def node(fleet, gate, script, body):
    arguments = [fleet.folder / "payer.key", gate.url, json.dumps(body)]
    command = ["node", "--input-type=module", "--eval", NODE + script, *arguments]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


@pytest.mark.parametrize("wallet", ["python", "node", "proxy"])
def test_a_stream_that_just_fits_its_budget_is_whole_beside_a_call_that_hangs(fleet, wallet):
    class Paced(Api):
        def answer(self, _):
            self.begin_events()
            for tokens in range(1, 481):
                usage = {"prompt_tokens": 1, "completion_tokens": tokens}
                self.event({"choices": [{"index": 0, "delta": {"content": "word"}}], "usage": usage})
                time.sleep(0.005)
            self.event({"choices": [], "usage": usage})
            self.chunk("data: [DONE]\n\n")
            self.chunk("")

    fleet.launch()
    gate = Gateway(fleet, Paced).start(MODEL)
    gate.api.may_answer.clear()
    with ThreadPoolExecutor() as threads:
        try:
            if wallet == "node":
                program = node(fleet, gate, BESIDE_ANOTHER, STREAM)
                until("the other call", lambda: gate.api.seen)
                text = program.communicate("\n", 90)[0]
            else:
                own = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=500)
                is_proxy = wallet == "proxy"
                client = start_proxy(fleet, gate.url, budget=500) if is_proxy else paying_client(own)
                threads.submit(client.get, f"{'' if is_proxy else gate.url}/work")
                until("the other call", lambda: gate.api.seen)
                text = client.post(("" if is_proxy else gate.url) + CHAT, json=STREAM).text
        finally:
            gate.api.may_answer.set()
    assert (text.count("word"), "[DONE]" in text) == (480, True)


@pytest.mark.parametrize("wallet", ["python", "asyncio", "node", "proxy"])
def test_a_tool_whose_caller_closes_its_stream_is_stopped_and_free(fleet, wallet):
    class Watched(Tools):
        def answer(self, asked):
            try:
                super().answer(asked)
            finally:
                ended.append(asked["method"])

    async def leave():
        async with async_paying_client(wallet_of(fleet)) as client, client.stream("POST", url, **request):
            pass

    fleet.launch()
    gate, ended = Gateway(fleet, Watched).start(PATIENT), []
    gate.api.sessions, url = {}, f"{gate.url}/mcp"
    request = {"json": call("a"), "headers": {"mcp-session-id": "events work"}}
    if wallet == "node":
        assert node(fleet, gate, LEAVES, call("a")).wait(60) == 0
    elif wallet == "asyncio":
        asyncio.run(leave())
    else:
        client, url = (
            (start_proxy(fleet, gate.url), "/mcp") if wallet == "proxy" else (paying_client(wallet_of(fleet)), url)
        )
        with client, client.stream("POST", url, **request):
            pass
    assert within(10, lambda: "tools/call" in ended)
    # All that it paid is credit, of which a stopped tool pledges a tenth.
    signer = gate.signer("/mcp", call("a"))
    assert within(10, lambda: [gate.standing(signer)[it] for it in ("credit", "standing")] == ["100", "10"])


def test_a_stopping_proxy_passes_on_a_reply_to_a_tools_question_and_starts_no_call(fleet):
    def post(message):
        return proxy.post("/mcp", json={"jsonrpc": "2.0", **message}, headers=session)

    fleet.launch()
    gate = Gateway(fleet, Tools).start(PATIENT)
    gate.api.sessions, proxy = {}, start_proxy(fleet, gate.url)
    session = {"mcp-session-id": "events progress deaf result end"}
    gate.api.may_answer.clear()
    with proxy.stream("POST", "/mcp", json=call("a"), headers=session) as answer:
        fleet.processes["proxy"].send_signal(signal.SIGTERM)
        until("the proxy to turn new calls away", lambda: post({"id": 2, "method": "tools/other"}).status_code == 503)
        assert post({"id": 7, "result": {}}).is_success
        gate.api.may_answer.set()
        assert b'"result"' in answer.read()
    assert fleet.processes["proxy"].wait(60) == 0


@pytest.mark.parametrize("wallet", ["python", "node", "proxy"])
def test_a_stream_is_asked_for_uncompressed(fleet, wallet):
    """A hop that compressed it would hold its requests for money back."""

    class Hop(Api):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["content-length"])))
            if "payment-signature" in self.headers:
                encodings.append(self.headers["accept-encoding"])
                return self.send("{}", 400)
            offer = gate.send(CHAT, body=body)
            self.send(offer.read().decode(), 402, payment_required=offer.headers["payment-required"])

    fleet.launch()
    gate, encodings = Gateway(fleet, Hop).start(MODEL), []
    gate.url = f"http://{fleet.host}:8000"
    if wallet == "node":
        node(fleet, gate, f'await post("{CHAT}");', STREAM).wait(60)
    elif wallet == "proxy":
        start_proxy(fleet, gate.url).post(CHAT, json=STREAM)
    else:
        paying_client(wallet_of(fleet)).post(gate.url + CHAT, json=STREAM)
    assert encodings == ["identity"]
