// An Express service that charges through the official x402 middleware. README.md says how to run it.

import { HTTPFacilitatorClient } from "@x402/core/server";
import { paymentMiddleware, x402ResourceServer } from "@x402/express";
import express from "express";
import { ANY_LEDGER, Facilitator, ServerScheme } from "meterline/x402";

// The facilitator knows which ledger and which provider this is.
const facilitator = new Facilitator(
  new HTTPFacilitatorClient({ url: process.env.FACILITATOR ?? "http://127.0.0.1:8403" }),
);
const [{ scheme, network, extra }] = (await facilitator.getSupported()).kinds;
// The route names no method, since HEAD runs the handler too.
const routes = { "/search": { accepts: { scheme, network, payTo: extra.payTo, price: "$0.00025" } } };

const app = express();
const payment = paymentMiddleware(routes, new x402ResourceServer(facilitator).register(ANY_LEDGER, new ServerScheme()));
// It charges before the handler runs, so it goes on the route, where it sees only requests that have a handler.
app.get("/search", payment, (request, response) => response.json({ asked: request.query.q }));

const server = app.listen(Number(process.env.PORT ?? 8404), "127.0.0.1", (error) => {
  if (error) throw error;
  console.log(`listening on http://127.0.0.1:${server.address().port}`);
});
