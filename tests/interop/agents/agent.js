// An agent on the official TypeScript clients. It does one job for each line of input: see agent.py.

import { createInterface } from "node:readline";

import { wrapFetchWithPayment, x402Client } from "@x402/fetch";
import { payingFetch, Wallet } from "meterline";
import { ANY_LEDGER, ClientScheme } from "meterline/x402";
import OpenAI from "openai";

const kind = process.argv[2];
let wallet, paying, exchanges, losses;

async function tap(input, init) {
  const paid = new Request(input instanceof Request ? input.clone() : input, init).headers.has("payment-signature");
  const exchange = { paid, lost: paid ? losses.shift() : null };
  exchanges.push(exchange);
  if (exchange.lost === "request") throw new TypeError("the request was lost");
  const response = await fetch(input, init);
  exchange.settlement = response.headers.get("payment-response");
  if (exchange.lost === "answer") throw new TypeError("the answer was lost");
  return response;
}

function begin({ key, account, budget, per_provider }) {
  wallet = Wallet.fromKeyFile(key, { account, budget, perProvider: per_provider ?? undefined });
  const x402 = new x402Client().register(ANY_LEDGER, new ClientScheme(wallet));
  paying = kind === "x402" ? wrapFetchWithPayment(tap, x402) : payingFetch(wallet, tap);
}

async function get(url) {
  try {
    const response = await paying(url);
    const settlement = response.headers.get("payment-response");
    return { status: response.status, text: await response.text(), settlement };
  } catch (error) {
    return { text: "", error: error.message };
  }
}

async function stream({ url, ...options }) {
  const openai = new OpenAI({ baseURL: `${url}/v1`, apiKey: "unused", fetch: paying });
  let text = "";
  try {
    for await (const chunk of await openai.chat.completions.create({ ...options, messages: [], stream: true })) {
      text += chunk.choices[0].delta.content ?? "";
    }
    return { text };
  } catch (error) {
    if (!(error instanceof OpenAI.APIError)) throw error;
    return { text, error: `${error.code}: ${error.message}` };
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const job = JSON.parse(line);
  [exchanges, losses] = [[], job.lose ?? []];
  if (job.wallet) begin(job.wallet);
  const results = await Promise.all([...(job.gets ?? []).map(get), ...(job.streams ?? []).map(stream)]);
  console.log(JSON.stringify({ results, exchanges, spent: Number(wallet.spent) }));
}
