// The official MCP client, paying for the tools that it calls. docs/mcp.md starts what it needs.

import { Client, StreamableHTTPClientTransport } from "@modelcontextprotocol/client";
import { payingFetch, Wallet } from "meterline";

const text = "a voucher goes in and a receipt comes out so each voucher has one receipt";
const wallet = Wallet.fromKeyFile(".meterline/payer.key", { account: "0/0", budget: 100_000, perRun: 10_000 });
const url = new URL("/mcp", process.env.PROVIDER ?? "http://127.0.0.1:8402");

const client = new Client({ name: "agent", version: "1" });
await client.connect(new StreamableHTTPClientTransport(url, { fetch: payingFetch(wallet) }));
for (const { name } of (await client.listTools()).tools) {
  const result = await client.callTool({ name, arguments: { text } });
  console.log(`${name}: ${result.content[0].text}`);
}
await client.close();
console.log(`Spent at most ${wallet.spentInRun} of ${wallet.perRun}.`);
