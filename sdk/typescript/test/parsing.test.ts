// Events and prices. What needs a server is in tests/interop.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Signer, Wallet } from "../src/index.js";
import { Meter } from "../src/meter.js";
import { ServerScheme } from "../src/x402.js";

test("events are the same wherever a stream is cut", () => {
  const token = 'data: {"choices":[{"delta":{"content":"é"}}]}\r\n\r\n';
  const stream = `${token}event: payment-need-voucher\ndata: {"url":"/pay","amount":"9"}\n\n: comment\n\ndata: [DONE]`;
  const wallet = new Wallet(new Signer(Buffer.alloc(32), "0/0"), { budget: 0 });
  const terms = { network: "", ledger: Buffer.alloc(8), provider: 7, price: 100n, accepted: {} };
  for (let cut = 0; cut < stream.length; cut++) {
    const meter = new Meter(wallet, "http://gate", terms);
    const events = [...meter.feed(stream.slice(0, cut)), ...meter.feed(stream.slice(cut)), meter.rest];
    assert.deepEqual(events, [token, { url: "http://gate/pay", amount: 9n }, ": comment\n\n", "data: [DONE]"]);
  }
});

test("a price is in millionths", async () => {
  for (const [price, amount] of [
    ["$0.00025", "250"],
    ["2", "2000000"],
    [0.000001, "1"],
    [{ asset: "meterline", amount: "7" }, "7"],
  ] as const) {
    assert.equal((await new ServerScheme().parsePrice(price)).amount, amount);
  }
});

test("a price is never rounded or converted", async () => {
  for (const price of ["$0", "$0.0000015", "-1", "1 USDC", { asset: "usdc", amount: "7" }]) {
    await assert.rejects(new ServerScheme().parsePrice(price), /write a price like/);
  }
});
