"""The official TypeScript MCP clients, whose gateway is killed during a call."""

import subprocess

import pytest

from fleet import require
from gateways import Gateway
from test_tool_charges import SETTINGS, Tools

NODE = """
import { payingFetch, Wallet } from "meterline";
const [key, url, ...modules] = process.argv.slice(1);
const parts = await Promise.all(modules.map((it) => import(it)));
const { Client, StreamableHTTPClientTransport } = Object.assign({}, ...parts);
const paying = payingFetch(Wallet.fromKeyFile(key, { account: "0/0", budget: 1000 }));
const fetch = (...request) => paying(...request).finally(() => console.log("begun"));
const client = new Client({ name: "agent", version: "1" });
await client.connect(new StreamableHTTPClientTransport(new URL(url), { fetch, sessionId: "events progress deaf" }));
await client.callTool({ name: "a" }).catch((error) => console.log(error.data?.code ?? error.message));
process.exit();
"""


@pytest.mark.parametrize("modules", ["client", "sdk/client/index.js sdk/client/streamableHttp.js"])
def test_a_client_is_told_that_its_call_was_lost_with_its_gateway(fleet, modules):
    fleet.launch()
    gate = Gateway(fleet, Tools).start(settings := SETTINGS.replace("= 5", "= 300") % [])
    gate.api.sessions = {}
    gate.api.may_answer.clear()
    command = ["node", "--input-type=module", "--eval", NODE, fleet.folder / "payer.key", f"{gate.url}/mcp"]
    command += [f"@modelcontextprotocol/{it}" for it in modules.split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as node:
        require(node.stdout.readline() == "begun\n")
        fleet.kill("gate")
        gate.start(settings)
        said = node.stdout.read()
    gate.api.may_answer.set()
    assert "meterline_closed" in said
