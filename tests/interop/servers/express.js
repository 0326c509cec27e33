// The stock Express middleware in front of the upstream's /work. Arguments: facilitator, upstream, port, and
// perhaps the seconds that its work may take.

import { once } from "node:events";
import { createReadStream } from "node:fs";
import { pipeline } from "node:stream";
import { setImmediate } from "node:timers/promises";

import { HTTPFacilitatorClient } from "@x402/core/server";
import { paymentMiddleware, x402ResourceServer } from "@x402/express";
import express from "express";
import { ANY_LEDGER, Facilitator, ServerScheme } from "meterline/x402";

const [url, upstream, port, seconds = 300] = process.argv.slice(2);
const facilitator = new Facilitator(new HTTPFacilitatorClient({ url }));
const [{ scheme, network, extra }] = (await facilitator.getSupported()).kinds;
const routes = {
  "GET /work": {
    accepts: { scheme, network, payTo: extra.payTo, price: "$0.00025", maxTimeoutSeconds: Number(seconds) },
  },
};

const app = express();
app.use(paymentMiddleware(routes, new x402ResourceServer(facilitator).register(ANY_LEDGER, new ServerScheme())));
app.get("/work", async (request, response) => {
  if (request.query.dies) return setTimeout(() => process.kill(process.pid, "SIGKILL"), 1000 * request.query.dies);
  if (request.query.late) await Promise.all([once(response, "close"), fetch(upstream + request.url)]);
  if (request.query.fails === "destroy") return response.destroy();
  if (request.query.fails === "silently") return void setInterval(globalThis.gc, 500);
  if (request.query.statuses) {
    await setImmediate();
    return request.query.statuses.split(",").forEach((it) => response.status(Number(it)).send(it));
  }
  if (request.query.once) {
    // So do the middlewares for sessions.
    const { end } = response;
    response.end = (...parts) => end.apply(Object.assign(response, { end: () => response }), parts);
  }
  if (request.query.fails === "afterwards") {
    response.send("work");
    throw new Error("the answer cannot be logged");
  }
  if (request.query.fails === "head") return response.writeHead(503).end();
  if (request.query.fails === "pipeline") return pipeline(createReadStream("/no such file"), response, () => {});
  const work = await fetch(upstream + request.url);
  response.status(work.status).send(await work.text());
});
const server = app.listen(Number(port), "127.0.0.1", () => console.log(`listening on http://127.0.0.1:${port}`));
server.keepAliveTimeout = 0;
