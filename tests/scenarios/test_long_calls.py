"""A call outlasts lost connections for as long as its payer asks, and no longer than its caller waits."""

import asyncio
import socket
import subprocess
import time
import zlib
from contextlib import closing, suppress
from itertools import count

import httpx2
import pytest

from fleet import until
from gateways import CHAT, Api, Gateway
from meterline import AsyncPayingTransport, PayingTransport, Wallet, new_call_id
from servers import Server, program
from test_silent_requests import start_proxy
from test_stream_outages import MODEL, QUESTION

ROUTE = 'route = [{ path = "/work", per_request = 250 }]'


def wallet_of(fleet):
    return Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5)


def test_an_answer_is_read_to_its_end_while_its_payer_keeps_asking(fleet):
    class Slow(Api):
        def do_GET(self):
            self.begin_events()
            for _ in range(40):
                self.chunk("x")
                time.sleep(0.25)
            self.chunk("")

    fleet.launch()
    gate = Gateway(fleet, Slow).start(f"upstream_timeout_s = 6\n{ROUTE}")
    signer, call = gate.signer("/work"), new_call_id()
    tries = (gate.ask("/work", signer.header(250, call=call, seq=seq)) for seq in count(1))
    (first := next(tries)).getresponse().close()
    first.close()
    answer = until("the call's end", lambda: (it := next(tries).getresponse()).status != 409 and it)
    assert answer.read() == b"x" * 40


def test_python_fetches_an_answer_again_although_its_copies_are_compressed_differently(fleet):
    class Compressing(httpx2.HTTPTransport):
        def handle_request(self, request):
            if not (response := super().handle_request(request)).is_success:
                return response
            headers = {"payment-response": response.headers["payment-response"], "content-encoding": "gzip"}
            return httpx2.Response(200, headers=headers, content=copy(response.read(), next(levels)))

    def copy(text, level):
        packer = zlib.compressobj(level, wbits=31)
        yield packer.compress(text[:3]) + packer.flush(zlib.Z_SYNC_FLUSH)
        if not level:
            raise httpx2.ReadError("reset")
        yield packer.compress(text[3:]) + packer.flush()

    fleet.launch()
    gate, levels = Gateway(fleet).start(ROUTE), count()
    with httpx2.Client(transport=PayingTransport(wallet_of(fleet), Compressing())) as client:
        assert client.get(f"{gate.url}/work").text == "run 1"


NODE = """
import { payingFetch, Wallet } from "meterline";
const [key, url, body] = process.argv.slice(1);
const caller = new AbortController();
function inner(url, init) {
  if (!url.includes("meterline-call")) return fetch(url, init);
  caller.abort();
  return new Promise(() => {});
}
const paying = payingFetch(Wallet.fromKeyFile(key, { account: "0/0", perRun: 100000 }), inner);
const ask = async () => (await paying(url, { method: "POST", body, signal: caller.signal })).text();
console.log(await ask().catch((it) => it.name));
process.exit();
"""


def test_a_caller_that_gives_up_does_not_wait_for_its_streams_payment(fleet):
    class Stalling(httpx2.AsyncHTTPTransport):
        async def handle_async_request(self, request):
            if "meterline-call" in request.url.params:
                self.limit.reschedule(0)
                await asyncio.sleep(120)
            return await super().handle_async_request(request)

    async def ask():
        client = httpx2.AsyncClient(transport=AsyncPayingTransport(wallet_of(fleet), network := Stalling()))
        with suppress(TimeoutError):
            async with asyncio.timeout(None) as network.limit:
                await client.post(gate.url + CHAT, json=QUESTION, timeout=90)

    fleet.launch()
    gate, began = Gateway(fleet).start(MODEL), time.monotonic()
    asyncio.run(ask())
    assert time.monotonic() - began < 25
    arguments = fleet.folder / "payer.key", gate.url + CHAT, httpx2.Request("POST", "/", json=QUESTION).content
    said = subprocess.check_output(["node", "--input-type=module", "--eval", NODE, *arguments], timeout=60)
    assert said.split()[-1] == b"AbortError"


@pytest.mark.parametrize("keep_alive_s", [0, 60])
def test_node_gets_a_whole_stream_through_a_reverse_proxy_that_buffers(fleet, keep_alive_s):
    class Events(Api):
        def do_GET(self):
            self.begin_events()
            self.chunk("x" * 300_000)
            self.chunk("")

    fleet.launch()
    proxy = start_proxy(fleet, Gateway(fleet, Events).start(ROUTE).url)
    with closing(Server(address := f"{fleet.host}:8410")) as nginx:
        folders = "".join(f"{it}_temp_path {it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        site = f"listen {address}; keepalive_timeout {keep_alive_s}; location / {{ proxy_pass {proxy.base_url}; }}"
        alone = "daemon off; master_process off; pid nginx.pid; events {}"
        (nginx.folder / "nginx.conf").write_text(f"{alone} http {{ access_log off; {folders} server {{ {site} }} }}")
        nginx.spawn(program("nginx"), "-p", nginx.folder, "-c", "nginx.conf", "-e", "stderr")
        until("nginx", lambda: socket.socket().connect_ex((fleet.host, 8410)) == 0)
        ask = 'await (await fetch(process.argv[1], { headers: { "x-api-key": process.argv[2] } })).text()'
        script = f"for (const _ of [1, 2]) console.log(({ask}).length)"
        command = [
            "node",
            "--input-type=module",
            "--eval",
            script,
            f"http://{address}/work",
            proxy.headers["x-api-key"],
        ]
        assert subprocess.check_output(command, timeout=60).split() == [b"300000"] * 2


SLOW_MODEL = f'server = "vllm"\nmodel = [{{ name = "{QUESTION["model"]}", input = 0, output = "$1 / 1M" }}]'
SLOW_NODE = """
import { setTimeout as sleep } from "node:timers/promises";
import { payingFetch, Wallet } from "meterline";
const [key, url, body] = process.argv.slice(1);
const paying = payingFetch(Wallet.fromKeyFile(key, { account: "0/0", perRun: 100000 }));
let events = 0;
for await (const _ of (await paying(url, { method: "POST", body })).body) if (events++ < 30) await sleep(1000);
"""


def test_a_slow_reader_does_not_keep_its_wallet_from_paying(fleet):
    fleet.launch()
    gate = Gateway(fleet).start(f"ask_ahead_tokens = 0\npayment_timeout_s = 25\n{SLOW_MODEL}")
    arguments = fleet.folder / "payer.key", gate.url + CHAT, httpx2.Request("POST", "/", json=QUESTION).content
    client = httpx2.Client(transport=PayingTransport(wallet_of(fleet)), timeout=90)
    with subprocess.Popen(["node", "--input-type=module", "--eval", SLOW_NODE, *arguments]) as node:
        with client.stream("POST", gate.url + CHAT, json=QUESTION) as stream:
            for number, _ in enumerate(stream.iter_raw()):
                time.sleep(number < 30)
    assert (number, node.returncode) == (600, 0)
