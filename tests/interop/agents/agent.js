// An agent on the stock TypeScript clients. It does one job for each line of input: see agent.py.

import { createInterface } from "node:readline";

import { wrapFetchWithPayment, x402Client } from "@x402/fetch";
import { payingFetch, Wallet } from "meterline";
import { ANY_LEDGER, ClientScheme } from "meterline/x402";

import { ask } from "./clients.js";

const kind = process.argv[2];
let wallet, paying, exchanges, losses, payments, total;

async function tap(input, init) {
  const header = new Request(input instanceof Request ? input.clone() : input, init).headers.get("payment-signature");
  const paid = header !== null;
  const isDue = paid && Number(JSON.parse(atob(header)).payload.voucher.total) > total;
  const exchange = { paid, lost: isDue ? losses.shift() : null };
  exchanges.push(exchange);
  if (exchange.lost === "request") throw new TypeError("the request was lost");
  if (typeof exchange.lost === "number") return new Response(null, { status: exchange.lost });
  const response = await fetch(input, init);
  exchange.settlement = response.headers.get("payment-response");
  if (exchange.lost === "answer") throw new TypeError("the answer was lost");
  if (exchange.lost === "proxy") return new Response(null, { status: 502 });
  if (exchange.settlement) total = Number(JSON.parse(atob(exchange.settlement)).extra?.total ?? total);
  return response;
}

function begin({ key, per_run, per_provider, per_call, approve_up_to = Infinity, ...options }) {
  total = 0;
  wallet = Wallet.fromKeyFile(key, {
    ...options,
    perRun: per_run,
    perProvider: per_provider,
    perCall: per_call,
    approve: async ({ amount }) => amount <= approve_up_to,
    onPayment: (payment) => payments.push({ ...payment, amount: Number(payment.amount) }),
  });
  if (kind === "x402") {
    const scheme = new ClientScheme(wallet);
    paying = wrapFetchWithPayment(scheme.fetch(tap), new x402Client().register(ANY_LEDGER, scheme));
  } else {
    paying = payingFetch(wallet, tap);
  }
}

async function request({ url, body }) {
  try {
    const response = await paying(url, body && { method: "POST", body: JSON.stringify(body) });
    const settlement = response.headers.get("payment-response");
    return { status: response.status, text: await response.text(), settlement };
  } catch (error) {
    return { text: "", error: error.message };
  }
}

/** OpenAI's errors have our code as a property, and the others have it in their body. */
function describe(error) {
  const cause = error.lastError ?? error;
  return `${cause.code}: ${cause.message} ${cause.responseBody ?? JSON.stringify(cause.error)}`;
}

async function call(options) {
  const result = { text: "" };
  // Only the Vercel AI SDK has such a callback.
  const onError = ({ error }) => Object.assign(result, { reported: describe(error), status: error.statusCode });
  try {
    for await (const piece of ask(paying, { ...options, onError })) result.text += piece;
  } catch (error) {
    result.error = describe(error);
  }
  return result;
}

for await (const line of createInterface({ input: process.stdin })) {
  const job = JSON.parse(line);
  exchanges = [];
  payments = [];
  losses = job.lose ?? [];
  if (job.wallet) begin(job.wallet);
  const results = await Promise.all([...(job.requests ?? []).map(request), ...(job.calls ?? []).map(call)]);
  console.log(JSON.stringify({ results, exchanges, payments, spent: Number(wallet.spent) }));
}
