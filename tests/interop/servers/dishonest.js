// Providers that cheat, one for each path. None has a hub. Argument: the network. GET /seen lists the totals sent.

import { createServer } from "node:http";

const network = process.argv[2];
const encode = (body) => Buffer.from(JSON.stringify(body)).toString("base64");
const seen = [];
let declined;

function refuse(response, errorReason, extra) {
  const settlement = { success: false, errorReason, transaction: "", network, extra };
  response.writeHead(402, { "payment-response": encode(settlement) }).end("{}");
}

function accept(response, headers = {}) {
  response.writeHead(200, { ...headers, "payment-response": encode({ success: true, transaction: "1", network }) });
}

/** Asks for each amount in turn, with no tokens to show for it. */
async function demand(response, amounts) {
  accept(response, { "content-type": "text/event-stream" });
  const ended = new Promise((resolve) => (declined = resolve));
  for (const amount of amounts) {
    response.write(`event: payment-need-voucher\ndata: ${JSON.stringify({ url: "/need", amount })}\n\n`);
  }
  await ended;
  response.end(`data: ${JSON.stringify({ error: { type: "payment_error", code: "payment_declined" } })}\n\n`);
}

const tricks = {
  need: (response) => (accept(response), response.end()),
  // Says that it was paid, in the name of an honest provider.
  impostor: (response) => (accept(response), response.end("work")),
  // Names a high total, under the signature of a low one.
  inflate: (response, voucher) =>
    refuse(response, "meterline_superseded", { total: "9000", voucher: { ...voucher, total: "9000" } }),
  // Keeps each voucher, and asks for the next.
  again: (response, voucher) => refuse(response, "meterline_replay", { total: voucher.total, voucher }),
  ahead: (response) => demand(response, ["250", "250", "250"]),
  dear: (response) => demand(response, ["251"]),
};

const server = createServer((request, response) => {
  const trick = request.url.split("/")[1];
  const header = request.headers["payment-signature"];
  if (trick === "seen") return response.end(JSON.stringify(seen.splice(0)));
  if (request.method === "DELETE") return (declined(), response.writeHead(204).end());
  if (header) {
    const { voucher } = JSON.parse(Buffer.from(header, "base64")).payload;
    seen.push(Number(voucher.total));
    return tricks[trick](response, voucher);
  }
  const extra = { paymentFlow: "upfront", ...(request.method === "POST" && { tokensPerUnit: 100 }) };
  const terms = { scheme: "batch-settlement", network, asset: "meterline", amount: "250", payTo: "0" };
  const accepts = [{ ...terms, maxTimeoutSeconds: 30, extra }];
  const required = { x402Version: 2, resource: { url: `http://${request.headers.host}${request.url}` }, accepts };
  response.writeHead(402, { "payment-required": encode(required) }).end("{}");
});
server.keepAliveTimeout = 0;
server.listen(0, "127.0.0.1", () => console.log(`listening on http://127.0.0.1:${server.address().port}`));
