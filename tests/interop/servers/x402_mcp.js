// An MCP server that charges by itself, through `@x402/mcp`. Arguments: the facilitator's URL, and its own port.
// It answers with events at /events, and with JSON at /json.

import { createServer } from "node:http";

import { McpServer } from "@modelcontextprotocol/sdk/server/mcp.js";
import { StreamableHTTPServerTransport } from "@modelcontextprotocol/sdk/server/streamableHttp.js";
import { HTTPFacilitatorClient } from "@x402/core/server";
import { createPaymentWrapper, x402ResourceServer } from "@x402/mcp";
import { ANY_LEDGER, Facilitator, ServerScheme } from "meterline/x402";
import { z } from "zod";

const [url, port] = process.argv.slice(2);
const facilitator = new Facilitator(new HTTPFacilitatorClient({ url }));
const [{ scheme, network, extra }] = (await facilitator.getSupported()).kinds;
const seller = new x402ResourceServer(facilitator).register(ANY_LEDGER, new ServerScheme());
await seller.initialize();

async function paid(price) {
  const accepts = await seller.buildPaymentRequirements({ scheme, network, payTo: extra.payTo, price });
  return createPaymentWrapper(seller, { accepts });
}

const wrappers = { cheap: await paid("$0.0001"), dear: await paid("$0.01") };
const begun = new Map();
const answer = (text) => ({ content: [{ type: "text", text: `${text}` }] });
const inputSchema = {
  tag: z.string(),
  progress: z.boolean().optional(),
  size: z.number().optional(),
  fail: z.string().optional(),
};

async function work({ tag, progress, size, fail }, { _meta: meta, sendNotification }) {
  begun.set(tag, (begun.get(tag) ?? 0) + 1);
  const params = { progressToken: meta.progressToken, progress: 1, message: "part" };
  if (progress) await sendNotification({ method: "notifications/progress", params });
  if (fail === "throw") throw new Error("it failed");
  if (fail) return { ...answer("it failed"), isError: true };
  return answer("work" + ".".repeat(size));
}

const server = createServer(async (request, response) => {
  const mcp = new McpServer({ name: "tools", version: "1" });
  for (const [name, wrap] of Object.entries(wrappers)) {
    mcp.registerTool(name, { inputSchema }, (input, context) => wrap(() => work(input, context))(input, context));
  }
  mcp.registerTool("runs", { inputSchema }, ({ tag }) => answer(begun.get(tag) ?? 0));
  const transport = new StreamableHTTPServerTransport({ enableJsonResponse: request.url === "/json" });
  await mcp.connect(transport);
  await transport.handleRequest(request, response);
});
server.keepAliveTimeout = 0;
server.listen(Number(port), "127.0.0.1", () => console.log(`listening on http://127.0.0.1:${port}`));
