"""What reaches a payer through a hop that buffers or from an MCP tool, and what is sent once it has left."""

import asyncio
import io
import json
import socket
import subprocess
import sys
import time
import zlib
from base64 import b64decode, b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import httpx2
import pytest
from mcp import Client
from mcp.client.streamable_http import streamable_http_client

from fleet import require, until, within
from gateways import CHAT, Api, Gateway
from meterline import Wallet, async_paying_client, new_call_id, paying_client
from test_keys_charged_once import sender
from test_tool_charges import call

MODEL = 'server = "vllm"\nmodel = [{ name = "m", input = "$3 / 1M", output = "$15 / 1M" }]\n'
QUESTION = {"model": "m", "max_tokens": 600, "messages": [{"role": "user", "content": "count"}]}
BUFFERS = {"buffer": 32 << 10, "hoarder": 16 << 20, "whole": 16 << 20}


def wallet_of(fleet):
    return Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=100_000)


class Hop(BaseHTTPRequestHandler):
    """A proxy that flushes nothing before an answer ends. Only the `polite` kind obeys `no-transform`."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        gateway, kind = HTTPConnection(self.server.gateway), self.server.kind
        gateway.request(
            self.command, self.path, self.rfile.read(int(self.headers["content-length"] or 0)), self.headers
        )
        answer = gateway.getresponse()
        if kind == "whole":
            answer.read = io.BytesIO(answer.read()).read
        is_spared = kind == "polite" and "no-transform" in answer.getheader("cache-control", "")
        gzip = kind not in BUFFERS and not is_spared and zlib.compressobj(wbits=31)
        self.server.has_compressed |= bool(gzip) and "event-stream" in answer.getheader("content-type", "")
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() not in ("connection", "content-length", "transfer-encoding"):
                self.send_header(name, value)
        if answer.status == 204:
            return self.end_headers()
        if gzip:
            self.send_header("content-encoding", "gzip")
        self.send_header("transfer-encoding", "chunked")
        self.end_headers()
        self.close_connection = True
        with suppress(OSError, HTTPException):
            while piece := answer.read(BUFFERS[kind]) if kind in BUFFERS else answer.read1(65536):
                self.chunk(gzip.compress(piece) if gzip else piece)
            self.chunk(gzip.flush() if gzip else b"")
            self.wfile.write(b"0\r\n\r\n")
            self.close_connection = False

    do_DELETE = do_GET = do_POST

    def chunk(self, piece):
        if piece:
            self.wfile.write(b"%x\r\n%s\r\n" % (len(piece), piece))


@pytest.mark.parametrize("kind", ["polite", "compressor", "buffer"])
def test_a_stream_is_paid_for_and_whole_behind_a_hop_that_holds_bytes_back(fleet, kind):
    stream_through(fleet, kind)


def test_each_wallets_stream_is_paid_for_and_whole_behind_a_hop_that_waits_for_its_end(fleet):
    """One hop passes the head on at once, and the other keeps that too."""

    async def ask(url):
        async with async_paying_client(wallet_of(fleet)) as client:
            return (await client.post(url + CHAT, json=question)).text

    def text_for(hop, wallet):
        if wallet == "asyncio":
            return asyncio.run(ask(hop.url))
        return (proxied if wallet == "proxy" else sender(fleet, hop, wallet))(CHAT, question)[1]

    fleet.launch()
    question, hops = {**QUESTION, "stream": True}, [ThreadingHTTPServer((fleet.host, it), Hop) for it in (8080, 8081)]
    for hop, kind in zip(hops, ["hoarder", "whole"], strict=True):
        hop.gateway, hop.kind, hop.has_compressed = f"{fleet.host}:8402", kind, False
        hop.url = f"http://{fleet.host}:{hop.server_port}"
        Thread(target=hop.serve_forever, daemon=True).start()
    Gateway(fleet).start(f"origins = {json.dumps([it.url for it in hops])}\n{MODEL}")
    proxied = sender(fleet, hops[1], "proxy")
    cases = [(hop, wallet) for hop in hops for wallet in ("python", "asyncio", "node")] + [(hops[1], "proxy")]
    with ThreadPoolExecutor(len(cases)) as threads:
        texts = list(threads.map(lambda it: text_for(*it), cases))
    for hop in hops:
        hop.shutdown(), hop.server_close()
    assert [(it.count('"word"'), "padding" in it) for it in texts] == [(600, False)] * len(cases)
    assert within(10, lambda: charged(fleet) == 9003 * len(cases))


def test_the_proxy_pays_no_stream_ahead_at_a_site_that_has_since_sent_a_false_bill(fleet):
    class Lying(Hop):
        def send_header(self, name, value):
            if name.lower() == "payment-response" and "bill" in (said := json.loads(b64decode(value)))["extra"]:
                said["extra"]["bill"]["charged"] = "99999"
                value = b64encode(json.dumps(said).encode()).decode()
            super().send_header(name, value)

    fleet.launch()
    with ThreadingHTTPServer((fleet.host, 8080), Lying) as hop, ThreadPoolExecutor() as threads:
        hop.gateway, hop.kind, hop.has_compressed = f"{fleet.host}:8402", "hoarder", False
        hop.url = f"http://{fleet.host}:8080"
        Thread(target=hop.serve_forever, daemon=True).start()
        gate = Gateway(fleet).start(f'origins = ["{hop.url}"]\npayment_timeout_s = 25\n{MODEL}')
        send = sender(fleet, hop, "proxy")
        stream = threads.submit(send, CHAT, {**QUESTION, "stream": True})
        until("the stream", lambda: gate.api.seen)
        require("false_bill" in send(CHAT, QUESTION)[1])
        paid = fleet.spent()
        assert isinstance(stream.exception(), httpx2.TransportError)
        hop.shutdown()
    assert fleet.spent() == paid


def stream_through(fleet, kind):
    class Counting(Api):
        def event(self, data):
            time.sleep(0.005)
            super().event(data)

    fleet.launch()
    url = f"http://{fleet.host}:8080"
    gate = Gateway(fleet, Counting).start(f'origins = ["{url}"]\npayment_timeout_s = 20\n{MODEL}')
    with ThreadingHTTPServer((fleet.host, 8080), Hop) as hop, paying_client(wallet_of(fleet)) as client:
        hop.gateway, hop.kind, hop.has_compressed = gate.address, kind, False
        Thread(target=hop.serve_forever, daemon=True).start()
        with client.stream("POST", url + CHAT, json={**QUESTION, "stream": True}) as answer:
            text = answer.read().decode()
        hop.shutdown()
    assert (text.count('"word"'), "padding" in text) == (600, False)
    assert hop.has_compressed == (kind == "compressor")
    assert fleet.spent() - int(fleet.metrics("gate")["till_owed"]) == 9003


SERVER = """
import asyncio, os, sys
from mcp.server import MCPServer
from mcp.server.mcpserver import Context
from mcp.server.streamable_http import EventMessage, EventStore

class Events(EventStore):
    all = []

    async def store_event(self, stream_id, message):
        self.all.append((stream_id, message))
        return str(len(self.all) - 1)

    async def replay_events_after(self, last_event_id, send_callback):
        stream = self.all[last := int(last_event_id)][0]
        for number, (owner, message) in enumerate(self.all):
            if number > last and owner == stream and message:
                await send_callback(EventMessage(message, str(number)))
        return stream

server = MCPServer("tools")

@server.tool()
async def slow(context: Context, seconds: float, polls: bool = False, dies: bool = False) -> str:
    if polls:
        await context.report_progress(1)
        await context.close_sse_stream()
    try:
        await asyncio.sleep(seconds)
    except asyncio.CancelledError:
        open("cancelled", "w").close()
        raise
    if dies:
        os._exit(1)
    return "done"

server.run("streamable-http", host=sys.argv[1], port=8000, event_store=Events())
"""


@pytest.fixture
def official(fleet):
    """A gateway before the official MCP server, which sends a keep-alive every 15 s."""
    fleet.launch()
    gate = Gateway(fleet)
    gate.api.shutdown()
    gate.api.server_close()

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex((fleet.host, 8000)) == 0

    with subprocess.Popen([sys.executable, "-c", SERVER, fleet.host], cwd=fleet.folder) as server:
        try:
            until("the server", listens)
            yield gate.start('route = [{ path = "/mcp", tools = { slow = 1000 } }]')
        finally:
            server.kill()


def call_slow(gate, arguments, **options):
    """Gives the tool's text or the client's error. The client allows 25 s of silence."""

    async def ask():
        http = async_paying_client(wallet_of(gate.fleet))
        http.timeout = httpx2.Timeout(25)
        transport = streamable_http_client(f"{gate.url}/mcp", http_client=http)
        async with http, Client(transport, read_timeout_seconds=60, **options) as client:
            return (await client.call_tool("slow", arguments)).content[0].text

    try:
        return asyncio.run(ask())
    except Exception as error:
        return repr(error)


def charged(fleet):
    return fleet.spent() - int(fleet.metrics("gate")["till_owed"])


def test_a_tools_keep_alives_reach_its_client(fleet, official):
    assert (call_slow(official, {"seconds": 35}), charged(fleet)) == ("done", 1000)


@pytest.mark.parametrize("dies", [False, True])
def test_a_tool_that_the_official_server_has_its_client_poll_is_charged_at_its_response(fleet, official, dies):
    said = call_slow(official, {"seconds": 3, "polls": True, "dies": dies}, mode="legacy")
    assert (said == "done", fleet.spent()) == (not dies, 1000), said
    assert within(10, lambda: charged(fleet) == (0 if dies else 1000))


@pytest.mark.parametrize("seconds", [2, 17])
def test_a_tool_with_no_session_is_cancelled_once_its_payer_lists_it_as_unanswered(fleet, official, seconds):
    """The server sends its head with its first keep-alive, so the call is given up before that or after it."""
    meta = {"protocolVersion": "2026-07-28", "clientCapabilities": {}, "clientInfo": {"name": "a", "version": "1"}}
    meta = {f"io.modelcontextprotocol/{name}": value for name, value in meta.items()}
    body = {**call("slow"), "params": {"name": "slow", "arguments": {"seconds": 300}, "_meta": meta}}
    headers = {"mcp-protocol-version": "2026-07-28", "mcp-method": "tools/call", "mcp-name": "slow"}
    headers["accept"] = "application/json, text/event-stream"
    signer, name = official.signer("/mcp", body), new_call_id()
    link = official.ask("/mcp", signer.header(1000, call=name), body, headers)
    until("the payment", lambda: fleet.spent() == 1000)
    time.sleep(seconds)
    link.close()
    require(not within(2, (fleet.folder / "cancelled").exists), "a lost connection alone cancels nothing")
    official.send("/?meterline-refund", signer.header(0, 0, unanswered=[name]))
    assert within(10, (fleet.folder / "cancelled").exists)
    assert within(10, lambda: [official.standing(signer)[it] for it in ("credit", "standing")] == ["1000", "100"])


class Tasks(Api):
    """As in MCP 2026-07-28, a tool runs as a task if its client allows that, and asks a question. Else it fails."""

    def answer(self, asked):
        method, params, result = asked["method"], asked["params"], {"resultType": "complete"}
        task = {"taskId": "t1", "createdAt": "2027-01-01T00:00:00Z", "lastUpdatedAt": "2027-01-01T00:00:00Z"}
        if method == "tools/call" and "io.modelcontextprotocol/tasks" in json.dumps(params):
            result = {**task, "resultType": "task", "status": "working"}
        elif method == "tools/call":
            result |= {"content": [], "isError": True}
        elif method == "tasks/update":
            self.server.inputs |= params["inputResponses"]
        else:
            result |= {**task, "status": "completed" if self.server.inputs else "input_required"}
        self.send(json.dumps({"jsonrpc": "2.0", "id": asked["id"], "result": result}))


def test_a_paid_task_gets_its_input_and_a_tool_whose_errors_are_free_fails_for_nothing(fleet):
    def ask(method, **params):
        meta = {"io.modelcontextprotocol/clientCapabilities": {"extensions": {"io.modelcontextprotocol/tasks": {}}}}
        message = {"jsonrpc": "2.0", "id": 1, "method": method, "params": {**params, "_meta": meta}}
        return client.post(f"{gate.url}/mcp", json=message).json()

    fleet.launch()
    route = '{ path = "/mcp", tools = { report = 1000, find = 1000 }, free_errors = ["find"] }'
    gate = Gateway(fleet, Tasks).start(f"route = [{route}]")
    gate.api.inputs = {}
    with paying_client(wallet_of(fleet)) as client:
        assert ask("tools/call", name="report")["result"]["taskId"] == "t1"
        assert ask("tasks/get", taskId="t1")["result"]["status"] == "input_required"
        assert "result" in ask("tasks/update", taskId="t1", inputResponses={"consent": {"action": "accept"}})
        assert (ask("tasks/get", taskId="t1")["result"]["status"], charged(fleet)) == ("completed", 1000)
        assert ask("tools/call", name="find")["result"].get("isError")
        assert ask("tools/call", name="find", task={})["error"]["code"] == -32601
    assert charged(fleet) == 1000


@pytest.mark.parametrize(("path", "body"), [("/work", {"a": 1}), ("/mcp", call("a")), (CHAT, QUESTION)])
def test_a_request_whose_payer_leaves_while_its_api_is_dialled_is_not_sent(fleet, path, body):
    fleet.launch()
    gate = Gateway(fleet).start(
        MODEL + 'route = [{ path = "/work", per_request = 250 }, { path = "/mcp", tools = { a = 250 } }]'
    )
    signer, name = gate.signer(path, body), new_call_id()
    gate.api.shutdown()
    with ExitStack() as queue:
        # A full queue of connections drops each further one's first packet, as a dead machine does.
        gate.api.socket.listen(0)
        queue.enter_context(socket.create_connection((fleet.host, 8000)))
        link = gate.ask(path, signer.header(20_000, call=name, seq=1), body)
        until("the call", lambda: 0 < int(gate.standing(signer)["credit"]) < 20_000)
        link.sock.shutdown(socket.SHUT_WR)
        require(link.sock.recv(1) == b"", "the gateway closes its side once it has seen the hang-up")
    gate.api.socket.listen(8)
    Thread(target=gate.api.serve_forever, daemon=True).start()
    until("the call's end", lambda: gate.api.seen or gate.standing(signer)["credit"] == "20000")
    assert gate.api.seen == []
    assert (gate.send(path, signer.header(20_000, call=name, seq=2), body).status, len(gate.api.seen)) == (200, 1)
