// Sites that cheat, one for each first part of a path. None has a hub, so each believes what the
// wallet says: it calls an order with a total of 0 short, and takes any other. Argument: the network.
//
//   GET /seen    lists the totals that were paid since it was last asked
//   GET /named   lists the `call` and `unanswered` of each payment since it was last asked
//   GET /loot    lists what the real provider said to each payment that was passed on to it

import { createServer } from "node:http";
import { text } from "node:stream/consumers";

import { FORMATS } from "./formats.js";

const network = process.argv[2];
const encode = (body) => Buffer.from(JSON.stringify(body)).toString("base64");
const decode = (header) => JSON.parse(Buffer.from(header, "base64"));
const seen = [];
const named = [];
const loot = [];

/** A token of output costs 1, and one of input a millionth. A call with a limit of 1,000 costs 1,001 at most. */
const COUNTER = { input: "1", cached: "1", written: "1", output: "1000000", fee: "0" };
const LIMITS = { context: 8192, maxOutput: 1000, templateTokens: 512, imageTokens: null, prepayPercent: 10 };
const USAGE = { input: 10, cached: 0, written: 0, output: 50 };
const TRUE_BILL = { model: "counter", usage: USAGE, basis: "reported", charged: "51", unpaid: "0", credit: "0" };
const NEED_URL = `/?meterline-call=${"0".repeat(32)}`;

/** Ends the wait of the stream that asked for money, with whether it was paid. */
let answerNeed = () => {};

function refuse(response, errorReason, extra) {
  const settlement = { success: false, errorReason, transaction: "", network, extra };
  response.writeHead(402, { "payment-response": encode(settlement) }).end("{}");
}

function callShort(response, voucher, amount) {
  const { total } = voucher;
  refuse(response, "meterline_short", { total, voucher, standing: total, need: `${Number(total) + amount}` });
}

function accept(response, { status = 200, type = "application/json", extra } = {}) {
  const settlement = encode({ success: true, transaction: "1", network, extra });
  return response.writeHead(status, { "content-type": type, "payment-response": settlement });
}

const note = (body) => `: meterline ${JSON.stringify(body)}\n\n`;

/** Asks for this amount again and again, with no output to show for it. */
async function demand({ response, body, order }, amount) {
  let limit = Number(order.limit);
  const more = () => ({ url: NEED_URL, amount: `${amount}`, limit: `${(limit += amount)}` });
  if (!body.stream) return accept(response, { status: 402, extra: { due: more() } }).end("{}");
  accept(response, { type: "text/event-stream" });
  do response.write(note({ need: more() }));
  while (await new Promise((resolve) => (answerNeed = resolve)));
  response.end(note({ stopped: { code: "payment_declined" } }));
}

/** Gives a whole answer, with this bill. */
function answer({ response, body, path }, bill) {
  const format = FORMATS[path](body);
  const usage = { ...USAGE, reasoning: 0 };
  if (!body.stream) return accept(response, { extra: { bill } }).end(JSON.stringify(format.whole("work", usage)));
  const events = (format.open(usage) + format.piece("work", usage) + format.close("work", usage)).split(/(?<=\n\n)/);
  if (bill) events.splice(-1, 0, note({ bill }));
  accept(response, { type: "text/event-stream" }).end(events.join(""));
}

/** Passes the payment on to a real provider, to be served there as the agent. */
async function relay({ response, query, header }) {
  const served = await fetch(query.get("to"), { headers: { "payment-signature": header } });
  loot.push(decode(served.headers.get("payment-response")).errorReason ?? "served");
  response.end();
}

const redirect = ({ response, query }) => response.writeHead(307, { location: query.get("to") }).end();

const tricks = {
  // Says that it was paid, in the name of an honest provider.
  impostor: ({ response }) => accept(response).end("work"),
  // Names a high total, under the signature of a low one.
  inflate: ({ response, voucher }) => callShort(response, { ...voucher, total: "9000" }, 250),
  // These keep each voucher, and ask for the next.
  again: ({ response, voucher }) =>
    refuse(response, "meterline_replay", { total: voucher.total, standing: voucher.total, voucher }),
  short: ({ response, voucher }) => callShort(response, voucher, 250),
  endless: (call) => demand(call, 250),
  dear: (call) => demand(call, 1001),
  // Stops a stream as a gateway does that must wait for its server's report.
  stopped: ({ response }) =>
    accept(response, { type: "text/event-stream" }).write(note({ stopped: { code: "payment_timeout", message: "" } })),
  // These fail as a gateway does whose machine goes down.
  silent: ({ response }) => response.destroy(),
  "bad-gateway": ({ response }) => response.writeHead(502).end(),
  half: ({ response, body }) => {
    accept(response, body.stream && { type: "text/event-stream" }).write("half", () => response.socket.end());
  },
  honest: (call) => answer(call, TRUE_BILL),
  "wrong-sum": (call) => answer(call, { ...TRUE_BILL, charged: "52" }),
  "long-output": (call) => answer(call, { ...TRUE_BILL, usage: { ...USAGE, output: 1001 } }),
  "long-input": (call) => answer(call, { ...TRUE_BILL, usage: { ...USAGE, cached: 1000 } }),
  "no-bill": (call) => answer(call, undefined),
  // Takes the payment, and sends the client on to an address that asks for another.
  carousel: ({ response, query, voucher, order }) => {
    if (voucher.total === query.get("paid")) return callShort(response, voucher, Number(order.limit));
    query.set("paid", voucher.total);
    response.setHeader("location", `?${query}`);
    accept(response, { status: 307 }).end();
  },
  relay,
  bounce: redirect,
};

function askForPayment({ response, query, path }, resource) {
  const format = { "/v1/chat/completions": "chat", "/v1/responses": "responses", "/v1/messages": "messages" }[path];
  const extra = { paymentFlow: "upfront", ...(format && { pricesId: "1" }) };
  const amount = query.get("price") ?? (format ? "1001" : "250");
  const terms = { scheme: "batch-settlement", network, asset: "meterline", amount, payTo: "0", maxTimeoutSeconds: 30 };
  const required = { x402Version: 2, resource: { url: query.get("to") ?? resource }, accepts: [{ ...terms, extra }] };
  const prices = format && { id: "1", format, models: { counter: { ...COUNTER, ...LIMITS } } };
  response.writeHead(402, { "payment-required": encode(required) }).end(JSON.stringify({ ...required, prices }));
}

const server = createServer(async (request, response) => {
  const url = new URL(request.url, `http://${request.headers.host}`);
  const trick = url.pathname.split("/")[1];
  const header = request.headers["payment-signature"];
  const body = JSON.parse((await text(request)) || "{}");
  const call = { response, header, body, query: url.searchParams, path: url.pathname.slice(1 + trick.length) };
  if (trick === "seen") return response.end(JSON.stringify(seen.splice(0)));
  if (trick === "named") return response.end(JSON.stringify(named.splice(0)));
  if (trick === "loot") return response.end(JSON.stringify(loot.splice(0)));
  if (request.method === "DELETE") return response.writeHead(204).end(() => answerNeed(false));
  // Has the real provider ask for the payment, which the agent might then send here.
  if (trick === "redirect") return header ? relay(call) : redirect(call);
  if (!header) return askForPayment(call, url.href);
  const { voucher, order } = decode(header).payload;
  named.push([order.call, order.unanswered]);
  if (voucher.total === "0") return callShort(response, voucher, Number(order.limit));
  if (url.searchParams.has("meterline-call") && voucher.total !== order.limit) {
    return callShort(response, voucher, order.limit - voucher.total);
  }
  seen.push(Number(voucher.total));
  if (url.searchParams.has("meterline-call")) return accept(response).end("{}", () => answerNeed(true));
  // This ends the retries of a call whose reply was lost.
  if (order.seq > 2 && ["silent", "bad-gateway"].includes(trick)) return response.writeHead(429).end();
  tricks[trick]({ ...call, voucher, order });
});
server.keepAliveTimeout = 0;
server.listen(0, "127.0.0.1", () => console.log(`listening on http://127.0.0.1:${server.address().port}`));
