// The stock Hono middleware in front of a body that fails. The arguments are those of express.js.

import { createServer } from "node:http";

import { HTTPFacilitatorClient } from "@x402/core/server";
import { paymentMiddleware, x402ResourceServer } from "@x402/hono";
import { Hono } from "hono";
import { ANY_LEDGER, Facilitator, ServerScheme } from "meterline/x402";

const [url, , port, seconds] = process.argv.slice(2);
const facilitator = new Facilitator(new HTTPFacilitatorClient({ url }));
const [{ scheme, network, extra }] = (await facilitator.getSupported()).kinds;
const accepts = { scheme, network, payTo: extra.payTo, price: "$0.00025", maxTimeoutSeconds: Number(seconds) };
const payments = new x402ResourceServer(facilitator).register(ANY_LEDGER, new ServerScheme());

const app = new Hono();
app.use(paymentMiddleware({ "/work": { accepts } }, payments));
const broken = () => new ReadableStream({ pull: (it) => it.error(new Error("no more")) });
app.get("/work", (context) => context.body(context.req.query("fails") ? broken() : "work"));

const server = createServer({ keepAliveTimeout: 0 }, async (request, response) => {
  const answer = await app.request(`http://127.0.0.1:${port}${request.url}`, { headers: request.headers });
  response.writeHead(answer.status, Object.fromEntries(answer.headers)).end(await answer.text());
});
server.listen(Number(port), "127.0.0.1", () => console.log(`listening on http://127.0.0.1:${port}`));
