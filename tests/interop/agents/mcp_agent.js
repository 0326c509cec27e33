// The official TypeScript MCP client. Arguments: its major version, and the job that test_mcp.py describes.

import assert from "node:assert";

import { payingFetch, Wallet } from "meterline";

const [version, job] = process.argv.slice(2).map((it) => JSON.parse(it));
const { Client, StreamableHTTPClientTransport } =
  version === 2
    ? await import("@modelcontextprotocol/client")
    : {
        ...(await import("@modelcontextprotocol/sdk/client/index.js")),
        ...(await import("@modelcontextprotocol/sdk/client/streamableHttp.js")),
      };

const { key, per_run: perRun, ...limits } = job.wallet ?? {};
const told = [];
const onPayment = ({ status, amount }) => told.push(`${status} ${amount}`);
const options = key
  ? { fetch: payingFetch(Wallet.fromKeyFile(key, { ...limits, perRun, onPayment })) }
  : { requestInit: { headers: job.headers } };
const client = new Client({ name: "agent", version: "1" });
await client.connect(new StreamableHTTPClientTransport(new URL(job.url), options));
await client.ping();
assert((await client.listTools()).tools.some((tool) => tool.name === "dear"));

async function call([name, input]) {
  const parts = [];
  const rest = [undefined, { onprogress: ({ message }) => parts.push(message) }].slice(version - 1);
  try {
    const result = await client.callTool({ name, arguments: input }, ...rest);
    return [...parts, result.isError ? "error" : result.content[0].text].join(" ");
  } catch (error) {
    return `refused ${error}`;
  }
}

const results = [];
for (const calls of job.rounds) results.push(await Promise.all(calls.map(call)));
await client.close();
console.log(JSON.stringify(job.tells ? [...results, told] : results));
