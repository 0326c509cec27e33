"""Paid MCP tools, with the official clients and servers."""

import asyncio
import json
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import httpx2
import pytest

from market import Market
from meterline import PayingTransport, Wallet, async_paying_client, paying_client
from processes import PATIENCE_S, reserve_port, until
from proxies import API_KEY, Proxy
from receipts import decode
from world import HERE, PROGRAM, Account

CHEAP, DEAR, LENIENT = 100, 10_000, 700
GATE = """
listen = "127.0.0.1:0"
upstream = "http://127.0.0.1:{port}"
network_file = ".meterline/network.toml"
key_file = "tools.key"
store = "{store}"
[[route]]
path = "/mcp"
tools = {{ cheap = 100, dear = "$0.01", lenient = 700, gift = 0, runs = 0 }}
"""
CLIENTS = {
    "python": [sys.executable, HERE / "agents/mcp_agent.py", "auto"],
    "python-legacy": [sys.executable, HERE / "agents/mcp_agent.py", "legacy"],
    "typescript-1": ["node", HERE / "agents/mcp_agent.js", "1"],
    "typescript-2": ["node", HERE / "agents/mcp_agent.js", "2"],
}
EXAMPLE = HERE.parents[1] / "examples/mcp"
Json = dict[str, Any]


@pytest.fixture(scope="module")
def endpoints(market: Market) -> dict[str, str]:
    """One provider's: four gateways, of which `down` has no server, and a server that charges by itself."""
    market.new_provider("tools.key")
    store, started = market.databases.new("tools"), []
    gates, ports = {}, {name: reserve_port() for name in ("events", "json", "resumable", "down", "x402")}
    for name, more in {"events": 'free_errors = ["lenient"]', "json": "", "resumable": "", "down": ""}.items():
        (market.folder / f"{name}.toml").write_text(GATE.format(port=ports[name], store=store) + more)
        gates[name] = market.spawn(f"gate-{name}", PROGRAM, "gate", f"{name}.toml")
        if name != "down":
            started.append(market.spawn(name, sys.executable, HERE / "servers/mcp_tools.py", ports[name], name))
    options = ["--key=tools.key", f"--store={store}", f"--origin=http://127.0.0.1:{ports['x402']}"]
    facilitator = market.spawn("facilitator", PROGRAM, "facilitator", "--listen=127.0.0.1:0", *options)
    x402 = market.spawn("x402", "node", HERE / "servers/x402_mcp.js", facilitator.url, ports["x402"])
    assert all(server.url for server in started)
    return {"x402": x402.url, **{name: f"{gate.url}/mcp" for name, gate in gates.items()}}


@pytest.fixture(scope="module")
def payers(market: Market, request: pytest.FixtureRequest) -> list[Account]:
    tests = [it for it in request.session.items if it.path == request.path and "payer" in it.fixturenames]
    return market.open_accounts([1_000_000] * len(tests))


@pytest.fixture
def payer(payers: list[Account]) -> Account:
    return payers.pop()


@pytest.fixture
def http(payer: Account) -> Iterator[httpx2.Client]:
    with paying_client(Wallet.from_key_file(payer.key, account=payer.id, per_run=1_000_000)) as client:
        client.headers["accept"] = "application/json, text/event-stream"
        yield client


def run_client(client: str, *rounds: list[tuple[str, Json]], **job: object) -> list[list[str]]:
    """Makes each round's calls at once. `job` has the `url`, and either a `wallet` or `headers`."""
    command = [*CLIENTS[client], json.dumps({**job, "rounds": rounds})]
    return json.loads(subprocess.check_output(command, timeout=PATIENCE_S))


def wallet_of(payer: Account, budget: int) -> Json:
    return {"key": str(payer.key), "account": payer.id, "per_run": budget}


def message(method: str, **params: object) -> Json:
    has_id = not method.startswith("notifications/")
    return {"jsonrpc": "2.0", "method": method, "params": params, **({"id": os.urandom(8).hex()} if has_id else {})}


def call(name: str, **arguments: object) -> Json:
    return message("tools/call", name=name, arguments=arguments, _meta={"progressToken": 1})


def open_session(http: httpx2.Client, url: str) -> None:
    about = {"protocolVersion": "2025-11-25", "capabilities": {}, "clientInfo": {"name": "test", "version": "1"}}
    http.headers["mcp-session-id"] = http.post(url, json=message("initialize", **about)).headers["mcp-session-id"]
    assert http.post(url, json=message("notifications/initialized")).status_code == 202


def runs(http: httpx2.Client, url: str, tag: str) -> int:
    return int(re.search(r'"text":"(\d+)"', http.post(url, json=call("runs", tag=tag)).text)[1])


def charge(response: httpx2.Response) -> int:
    return int(decode(response.headers["payment-response"])["amount"])


@pytest.mark.parametrize("client", CLIENTS)
@pytest.mark.parametrize("way", ["wallet events", "wallet json", "proxy events", "x402 events", "x402 json"])
def test_a_client_pays_for_each_tool_and_for_nothing_else(
    market: Market, endpoints: dict[str, str], payer: Account, tag: str, tmp_path: Path, client: str, way: str
) -> None:
    (through, server), cost = way.split(), 3 * DEAR + 6 * CHEAP
    url = f"{endpoints['x402']}/{server}" if through == "x402" else endpoints[server]
    job = {"url": url, "wallet": wallet_of(payer, cost)}
    proxy = Proxy(tmp_path, to=url.removesuffix("/mcp"), key=payer.key, account=payer.id, budget=cost)
    if through == "proxy":
        job = {"url": f"{proxy.start().url}/mcp", "headers": {"authorization": f"Bearer {API_KEY}"}}
    cheap, dear, count = [(name, {"tag": tag}) for name in ("cheap", "dear", "runs")]
    odd = [("cheap", {"tag": tag, "progress": True}), ("cheap", {"tag": tag, "size": 300_000})]
    try:
        *served, [refused], counted = run_client(client, [dear], [cheap, cheap, dear] * 2, odd, [dear], [count], **job)
    finally:
        proxy.kill()
    # A client may drop progress that comes together with its result.
    served[2][0] = served[2][0].removeprefix("part ")
    assert served == [["work"], ["work"] * 6, ["work", "work" + "." * 300_000]]
    assert "budget_spent" in refused
    assert (counted, market.charged(payer)) == (["9"], cost)


@pytest.mark.parametrize("client", ["python", "typescript-2"])
def test_a_client_is_told_why_a_tool_did_not_run(endpoints: dict[str, str], tag: str, client: str) -> None:
    rounds = [[(name, {"tag": tag})] for name in ("dear", "unlisted", "runs")]
    [unpaid], [unlisted], counted = run_client(client, *rounds, url=endpoints["events"], headers={})
    assert "`dear` costs $0.01" in unpaid and "`unlisted` has no price here" in unlisted and counted == ["0"]


def test_bad_messages_run_nothing_and_cost_nothing(
    market: Market, endpoints: dict[str, str], payer: Account, http: httpx2.Client, tag: str
) -> None:
    open_session(http, url := endpoints["events"])
    good = json.dumps(call("dear", tag=tag))
    assert charge(http.post(url, content=good)) == DEAR
    for body, headers, advice in [
        (good[:-1], {}, "not valid JSON"),
        ("", {}, "not valid JSON"),
        (f"[{good}]", {}, "a batch is not accepted"),
        (good.replace('"method"', '"method": "ping", "method"'), {}, "`method` appears twice"),
        (good.replace('"name"', '"name": "runs", "name"'), {}, "`name` appears twice"),
        (good.replace('"id"', '"ID"'), {}, "`ID` is not accepted"),
        (good, {"mcp-name": "cheap"}, "differs from the body"),
        (json.dumps(message("resources/read", uri="a://b")), {}, "not on offer"),
    ]:
        response = http.post(url, content=body, headers=headers)
        assert response.status_code == 400 and advice in response.json()["error"]["message"], body
    assert (runs(http, url, tag), market.charged(payer)) == (1, DEAR)


def test_a_tool_that_has_begun_is_charged_and_a_refused_call_is_credit(
    market: Market, endpoints: dict[str, str], payer: Account, http: httpx2.Client, tag: str
) -> None:
    url = endpoints["events"]
    for target, status in [(endpoints["down"], 502), (url, 404)]:
        response = http.post(target, json=call("dear", tag=tag), headers={"mcp-session-id": "unknown"})
        assert (response.status_code, charge(response)) == (status, 0)
    open_session(http, url)
    for name, progress, cost in [("lenient", False, 0), ("lenient", True, LENIENT), ("dear", False, DEAR)]:
        response = http.post(url, json=call(name, tag=tag, end="error", progress=progress))
        assert '"isError":true' in response.text and charge(response) == cost
        assert ('"part"' in response.text) == progress
    assert (runs(http, url, tag), market.charged(payer)) == (3, LENIENT + DEAR)


def test_a_tool_whose_answer_is_lost_runs_once(
    market: Market, endpoints: dict[str, str], payer: Account, http: httpx2.Client, tag: str
) -> None:
    open_session(http, url := endpoints["json"])
    lost: list[bytes] = []

    class Lossy(httpx2.HTTPTransport):
        def handle_request(self, request: httpx2.Request) -> httpx2.Response:
            response = super().handle_request(request)
            if response.is_success and not lost:
                lost.append(response.read())
                raise httpx2.ReadError("the answer was lost")
            return response

    wallet = Wallet.from_key_file(payer.key, account=payer.id, per_run=2 * DEAR)
    with httpx2.Client(transport=PayingTransport(wallet, Lossy()), headers=http.headers) as lossy:
        assert [lossy.post(url, json=call("dear", tag=tag), timeout=PATIENCE_S).content] == lost
    assert (runs(http, url, tag), market.charged(payer)) == (1, DEAR)


def test_progress_passes_while_its_tool_runs(endpoints: dict[str, str], http: httpx2.Client, tag: str) -> None:
    open_session(http, url := endpoints["events"])
    endless = call("cheap", tag=tag, end="never", progress=True)
    with http.stream("POST", url, json=endless, timeout=PATIENCE_S) as response:
        assert any('"part"' in line for line in response.iter_lines())
    http.delete(url).raise_for_status()


@pytest.mark.parametrize("how", ["notification", "end of session"])
def test_a_hung_call_that_is_cancelled_is_free(
    endpoints: dict[str, str], http: httpx2.Client, tag: str, how: str
) -> None:
    open_session(http, url := endpoints["json"])
    endless = call("dear", tag=tag, end="never")
    with ThreadPoolExecutor() as threads:
        answer = threads.submit(http.post, url, json=endless, timeout=PATIENCE_S)
        until(lambda: runs(http, url, tag), "the tool to begin")
        if how == "notification":
            http.post(url, json=message("notifications/cancelled", requestId=endless["id"])).raise_for_status()
        else:
            http.delete(url).raise_for_status()
        assert "error" in answer.result().json() and charge(answer.result()) == 0


@pytest.mark.parametrize("client", ["python-legacy", "typescript-1"])
def test_a_client_finds_its_paid_calls_result_in_a_resumed_stream(
    market: Market, endpoints: dict[str, str], payer: Account, tag: str, client: str
) -> None:
    count, resumed = [("runs", {"tag": "replays"})], [("dear", {"tag": tag, "end": "resumed"})]
    job = {"url": endpoints["resumable"], "wallet": wallet_of(payer, DEAR)}
    [before], [result], [after] = run_client(client, count, resumed, count, **job)
    assert (result, int(after) > int(before), market.charged(payer)) == ("resumed", True, DEAR)


def test_a_call_is_not_credited_for_the_failure_of_another_with_its_id(
    endpoints: dict[str, str], http: httpx2.Client, tag: str
) -> None:
    open_session(http, url := endpoints["events"])
    failing, running = call("gift", tag=tag, after=2, end="error"), call("lenient", tag=tag, after=3)
    with http.stream("POST", url, json={**failing, "id": 7}, timeout=PATIENCE_S), ThreadPoolExecutor() as threads:
        until(lambda: runs(http, url, tag) == 1, "the free tool to begin")
        answer = threads.submit(http.post, url, json={**running, "id": 7}, timeout=PATIENCE_S)
        until(lambda: runs(http, url, f"{tag} failed"), "its failure")
        http.post(url, json=call("gift", tag=tag)).raise_for_status()
        paid = answer.result()
    reply = json.loads(paid.text.rpartition("data:")[2])
    assert (charge(paid), reply["id"], reply["result"]["content"][0]["text"]) == (LENIENT, 7, "work")


def test_the_example_runs(market: Market) -> None:
    port, config = reserve_port(), market.folder / "examples/mcp/gate.toml"
    server = market.spawn("example", sys.executable, EXAMPLE / "server.py", env={**os.environ, "PORT": port})
    config.parent.mkdir(parents=True)
    config.write_text((EXAMPLE / "gate.toml").read_text().replace(":8402", ":0").replace(":8000", f":{port}"))
    env = {**os.environ, "PROVIDER": market.spawn("example-gate", PROGRAM, "gate", config).url}
    assert server.url
    for command in ([sys.executable, EXAMPLE / "agent.py"], ["node", EXAMPLE / "agent.js"]):
        output = subprocess.check_output(command, cwd=market.folder, env=env, timeout=PATIENCE_S, text=True)
        assert output == "count_words: 15\nkeywords: voucher, receipt, goes\nSpent at most 1000 of 10000.\n"


@pytest.mark.parametrize("fail", ["throw", "result"])
def test_a_tool_that_fails_behind_a_facilitator_is_charged_as_at_a_gateway(
    market: Market, endpoints: dict[str, str], payer: Account, tag: str, fail: str
) -> None:
    wallet = Wallet.from_key_file(payer.key, account=payer.id, per_run=CHEAP)

    async def ask() -> httpx2.Response:
        async with async_paying_client(wallet) as http:
            http.headers["accept"] = "application/json, text/event-stream"
            return await http.post(f"{endpoints['x402']}/json", json=call("cheap", tag=tag, fail=fail))

    result = asyncio.run(ask()).json()["result"]
    assert (result["isError"], result["_meta"]["x402/payment-response"]["amount"]) == (True, str(CHEAP))


@pytest.mark.parametrize("client", ["python", "typescript-2"])
@pytest.mark.parametrize("server", ["events", "json"])
def test_a_receipt_is_told_although_it_follows_progress_or_a_long_result(
    endpoints: dict[str, str], payer: Account, tag: str, client: str, server: str
) -> None:
    rounds = [[("cheap", {"tag": tag, **it})] for it in ({"progress": True}, {"size": 1_000_000}, {})]
    job = {"url": f"{endpoints['x402']}/{server}", "wallet": wallet_of(payer, DEAR), "tells": True}
    assert run_client(client, *rounds, **job)[-1] == [f"paid {CHEAP}"] * 3
