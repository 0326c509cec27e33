// Events, quotes and prices. What needs a server is in tests/interop.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { Signer, Wallet } from "../src/index.js";
import type { Json } from "../src/messages.js";
import { quote } from "../src/pricing.js";
import { StreamReader } from "../src/stream.js";
import { ClientScheme, ServerScheme } from "../src/x402.js";

const QUOTES = JSON.parse(
  readFileSync(new URL("../../../../crates/rules/billing/tests/quotes.json", import.meta.url), "utf8"),
);
const PATH = `/v1/chat?meterline-call=${"0".repeat(32)}`;
const NEED = `: meterline {"need":{"url":"${PATH}","limit":"9"}}\n\n`;
const BILL = ': meterline {"bill":{"charged":"7"}}\n\n';

/** The caller's text, the needs and the bills in a stream. */
function read(...chunks: string[]) {
  const bills: Json[] = [];
  const reader = new StreamReader({
    path: "/v1/chat",
    checkBill: (bill) => void bills.push(bill),
    noteNeed() {},
    noteUnanswered() {},
  });
  const events = chunks.flatMap((chunk) => [...reader.feed(chunk)]);
  reader.finish();
  const output = events.filter((event) => typeof event === "string").join("");
  return { output, needs: events.filter((event) => typeof event !== "string"), bills };
}

test("events are the same wherever a stream is cut", () => {
  for (const end of ["\n\n", "\r\r", "\r\n\r\n"]) {
    // Its text looks like the end of a stream, and is not.
    const token = `data: {"delta":"é [DONE]","metadata":{"type":"error"}}${end}`;
    const stream = `${token}${NEED}: comment\n\n${BILL}data: [DONE]${end}`;
    for (let cut = 0; cut < stream.length; cut++) {
      const { output, needs, bills } = read(stream.slice(0, cut), stream.slice(cut));
      // The stream's very last LF is not waited for, if it comes apart from its CR.
      assert.equal(output.trimEnd(), `${token}: comment\n\ndata: [DONE]`);
      assert.deepEqual(needs, [{ path: PATH, limit: 9n, least: undefined }]);
      assert.deepEqual(bills, [{ charged: "7" }]);
    }
  }
});

test("a stream that stops anywhere before its end fails", () => {
  const stream = `data: {}\n\n${BILL}data: [DONE]\n\n`;
  for (let cut = 0; cut < stream.length; cut++) assert.throws(() => read(stream.slice(0, cut)), /stream_broken/);
});

test("a need cannot lead elsewhere", () => {
  for (const url of ["@evil.example/", ".evil.example/", "http://evil.example/", "/admin?delete=all&"]) {
    assert.throws(() => read(NEED.replace("/v1/chat", url)), /bad_response/);
  }
  assert.equal(read(NEED.replace("/v1/chat", "/admin"), BILL, "data: [DONE]\n\n").needs[0]?.path, PATH);
});

test("a quote matches the gateway's", () => {
  for (const { name, prices, body, call } of QUOTES) {
    const ours = quote(prices, Buffer.from(body));
    const bounds = { inputBound: Number(ours?.inputBound), outputBound: Number(ours?.outputBound) };
    assert.deepEqual(ours ? { first: `${ours.first}`, most: `${ours.most}`, ...bounds } : null, call, name);
  }
});

test("a scheme without its fetch says that the binding is missing", async () => {
  const scheme = new ClientScheme(new Wallet(new Signer(Buffer.alloc(32), "0/0"), { perRun: 1 }));
  await assert.rejects(scheme.createPaymentPayload(2, {} as never), /meterline_no_binding/);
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

test("an event's length is counted in bytes", () => {
  const reader = new StreamReader({ path: "/", checkBill() {}, noteNeed() {}, noteUnanswered() {} });
  assert.deepEqual([...reader.feed("é".repeat(8 << 20))], []);
  assert.throws(() => [...reader.feed("é")], /longer than/);
});
