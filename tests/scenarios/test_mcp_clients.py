"""The official TypeScript MCP clients, whose gateway is killed during a call."""

import subprocess

import pytest

from fleet import require
from gateways import Gateway
from test_silent_requests import start_proxy
from test_tool_charges import SETTINGS, Tools

NODE = """
import { payingFetch, Wallet } from "meterline";
const [key, url, proxyKey, ...modules] = process.argv.slice(1);
const parts = await Promise.all(modules.map((it) => import(it)));
const { Client, StreamableHTTPClientTransport } = Object.assign({}, ...parts);
const wallet = Wallet.fromKeyFile(key, { account: "0/0", perRun: 1000 });
const paying = proxyKey ? globalThis.fetch : payingFetch(wallet);
const requestInit = { headers: proxyKey ? { "x-api-key": proxyKey } : {} };
const fetch = (...request) => paying(...request).finally(() => console.log("begun"));
const client = new Client({ name: "agent", version: "1" });
const options = { fetch, requestInit, sessionId: "events progress deaf" };
await client.connect(new StreamableHTTPClientTransport(new URL(url), options));
await client.callTool({ name: "a" }).catch((error) => console.log(error.data?.code ?? error.message));
process.exit();
"""


@pytest.mark.parametrize("modules", ["client", "sdk/client/index.js sdk/client/streamableHttp.js"])
@pytest.mark.parametrize("payer", ["wallet", "proxy"])
def test_a_client_is_told_that_its_call_was_lost_with_its_gateway(fleet, modules, payer):
    fleet.launch()
    gate = Gateway(fleet, Tools).start(settings := SETTINGS.replace("= 5", "= 300") % [])
    gate.api.sessions = {}
    gate.api.may_answer.clear()
    url, key = f"{gate.url}/mcp", ""
    if payer == "proxy":
        proxy = start_proxy(fleet, gate.url)
        url, key = str(proxy.base_url.join("/mcp")), proxy.headers["x-api-key"]
    command = ["node", "--input-type=module", "--eval", NODE, fleet.folder / "payer.key", url, key]
    command += [f"@modelcontextprotocol/{it}" for it in modules.split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as node:
        require(node.stdout.readline() == "begun\n")
        fleet.kill("gate")
        gate.start(settings)
        said = node.stdout.read()
    gate.api.may_answer.set()
    assert "meterline_closed" in said
