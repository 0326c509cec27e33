// The I/O beneath a call.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";

import { payingFetch, Signer, Wallet } from "../src/index.js";
import { encodeHeader } from "../src/messages.js";

const TERMS = {
  scheme: "batch-settlement",
  network: "meterline:0000000000000000",
  asset: "meterline",
  amount: "1000",
  payTo: "0",
  extra: { pricesId: "1" },
};
const RATES = { input: "0", cached: "0", written: "0", output: "1000000", fee: "0" };
const LIMITS = { context: 8192, maxOutput: 1000, templateTokens: 0, imageTokens: null, prepayPercent: 10 };
const PRICES = { id: "1", format: "chat", models: { counter: { ...RATES, ...LIMITS } } };
const USAGE = { input: 0, cached: 0, written: 0, output: 200 };

function settled(status: number, extra: object) {
  return new Response("work", { status, headers: { "payment-response": encodeHeader({ success: true, extra }) } });
}

test("a due payment whose reply never comes is sent again while its answer is kept", async (context) => {
  const waits: number[] = [];
  const { setTimeout } = globalThis;
  context.mock.method(globalThis, "setTimeout", (end: () => void, ms: number) => waits.push(ms) && setTimeout(end));
  const headers = { "payment-required": encodeHeader({ accepts: [TERMS] }) };
  const replies = [
    async () => Response.json({ prices: PRICES }, { status: 402, headers }),
    async () => settled(402, { due: { url: "/.meterline/a/due", amount: "100" } }),
    async (signal?: AbortSignal | null) => {
      await (signal ? once(signal, "abort") : new Promise(() => {}));
      throw signal?.reason;
    },
    async () => settled(200, { bill: { model: "counter", usage: USAGE, charged: "200" } }),
  ];
  const wallet = new Wallet(new Signer(Buffer.alloc(32), "0/0"), { budget: 1000 });
  const paying = payingFetch(wallet, (_, init) => replies.shift()!(init?.signal));
  const response = await paying("http://api.example", { method: "POST", body: '{"model":"counter","messages":[]}' });
  assert.deepEqual([response.status, await response.text(), waits], [200, "work", [30_000, 30_000]]);
});

test("a paid request does not ask to close, and a due that was never paid is paid again and again", async () => {
  const headers = { "payment-required": encodeHeader({ accepts: [TERMS] }) };
  const due = () => settled(402, { due: { url: "/.meterline/a/due", amount: "100" } });
  const bill = { model: "counter", usage: USAGE, charged: "200" };
  const replies = [Response.json({ prices: PRICES }, { status: 402, headers }), due(), due(), due()];
  const wallet = new Wallet(new Signer(Buffer.alloc(32), "0/0"), { budget: 1000 });
  const paying = payingFetch(wallet, async (_, init) => {
    const sent = new Headers(init?.headers);
    assert(!(sent.has("payment-signature") && sent.has("connection")));
    return replies.shift() ?? settled(200, { bill });
  });
  const request = { method: "POST", headers: { connection: "close" }, body: '{"model":"counter","messages":[]}' };
  assert.equal((await paying("http://api.example", request)).status, 200);
});

test("a paid answer can be used as one of fetch's own", async () => {
  function pay(fields: object) {
    const headers = { "payment-required": encodeHeader({ accepts: [{ ...TERMS, extra: {} }] }) };
    const answer = settled(200, {});
    for (const [name, value] of Object.entries(fields)) Object.defineProperty(answer, name, { value });
    const replies = [new Response("{}", { status: 402, headers }), answer];
    const wallet = new Wallet(new Signer(Buffer.alloc(32), "0/0"), { budget: 2000 });
    return payingFetch(wallet, async () => replies.shift()!)("http://api.example");
  }
  const reader = (await pay({})).body!.getReader({ mode: "byob" });
  assert.equal((await reader.read(new Uint8Array(9))).value?.length, 4);
  assert((await reader.read(new Uint8Array(9))).done);
  const answer = await pay({ url: "http://api.example/" });
  const clone = answer.clone();
  assert.deepEqual([clone.url, await clone.text(), await answer.text()], ["http://api.example/", "work", "work"]);
  assert.equal((await pay({ status: 999 })).status, 999);
});
