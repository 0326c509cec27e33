// The I/O beneath a call.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";

import { AnswerProgress } from "../src/answer.js";
import { payingFetch, Signer, Wallet } from "../src/index.js";
import { encodeHeader } from "../src/messages.js";

const TERMS = {
  scheme: "batch-settlement",
  network: "mline:0000000000000000",
  asset: "meterline",
  amount: "1000",
  payTo: "0",
  extra: { pricesId: "1" },
};
const RATES = { input: "0", cached: "0", written: "0", output: "1000000", fee: "0" };
const LIMITS = { context: 8192, maxOutput: 1000, templateTokens: 0, imageTokens: null, prepayPercent: 10 };
const PRICES = { id: "1", format: "chat", models: { counter: { ...RATES, ...LIMITS } } };
const DUE = { url: `/?meterline-call=${"0".repeat(32)}`, limit: "200" };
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
    async () => settled(402, { due: DUE }),
    async (signal?: AbortSignal | null) => {
      await (signal ? once(signal, "abort") : new Promise(() => {}));
      throw signal?.reason;
    },
    async () => settled(200, { bill: { model: "counter", usage: USAGE, charged: "200" } }),
  ];
  const wallet = new Wallet(new Signer(Buffer.alloc(32), "0/0"), { perRun: 1000 });
  const paying = payingFetch(wallet, (_, init) => replies.shift()!(init?.signal));
  const response = await paying("http://localhost", { method: "POST", body: '{"model":"counter","messages":[]}' });
  assert.deepEqual([response.status, await response.text(), waits], [200, "work", [30_000, 30_000]]);
});

test("a paid request does not ask to close, and a due that was never paid is paid again and again", async () => {
  const headers = { "payment-required": encodeHeader({ accepts: [TERMS] }) };
  const due = () => settled(402, { due: DUE });
  const bill = { model: "counter", usage: USAGE, charged: "200" };
  const replies = [Response.json({ prices: PRICES }, { status: 402, headers }), due(), due(), due()];
  const wallet = new Wallet(new Signer(Buffer.alloc(32), "0/0"), { perRun: 1000 });
  const paying = payingFetch(wallet, async (_, init) => {
    const sent = new Headers(init?.headers);
    assert(!(sent.has("payment-signature") && sent.has("connection")));
    return replies.shift() ?? settled(200, { bill });
  });
  const request = { method: "POST", headers: { connection: "close" }, body: '{"model":"counter","messages":[]}' };
  assert.equal((await paying("http://localhost", request)).status, 200);
});

test("a paid answer can be used as one of fetch's own", async () => {
  function pay(fields: object) {
    const headers = { "payment-required": encodeHeader({ accepts: [{ ...TERMS, extra: {} }] }) };
    const answer = settled(200, {});
    for (const [name, value] of Object.entries(fields)) Object.defineProperty(answer, name, { value });
    const replies = [new Response("{}", { status: 402, headers }), answer];
    const wallet = new Wallet(new Signer(Buffer.alloc(32), "0/0"), { perRun: 2000 });
    return payingFetch(wallet, async () => replies.shift()!)("http://localhost");
  }
  const reader = (await pay({})).body!.getReader({ mode: "byob" });
  assert.equal((await reader.read(new Uint8Array(9))).value?.length, 4);
  assert((await reader.read(new Uint8Array(9))).done);
  const answer = await pay({ url: "http://localhost/" });
  const clone = answer.clone();
  assert.deepEqual([clone.url, await clone.text(), await answer.text()], ["http://localhost/", "work", "work"]);
  assert.equal((await pay({ status: 999 })).status, 999);
});

/** A site whose paths under /paid ask for payment. */
async function serve(context: TestContext, answer: RequestListener) {
  const server = createServer((request, response) => {
    const hasPaid = "payment-signature" in request.headers;
    if (hasPaid) response.setHeader("payment-response", encodeHeader({ success: true }));
    if (hasPaid || !request.url!.startsWith("/paid")) return answer(request, response);
    response.writeHead(402, { "payment-required": encodeHeader({ accepts: [{ ...TERMS, extra: {} }] }) }).end();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

const newFetch = () => payingFetch(new Wallet(new Signer(Buffer.alloc(32), "0/0"), { perRun: 10_000 }));

test("a paid redirect is followed as fetch follows a free one, without the payment", async (context) => {
  const answer: RequestListener = async (request, response) => {
    const query = new URL(request.url!, "http://site").searchParams;
    if (query.has("to"))
      return void response.writeHead(Number(query.get("status")), { location: query.get("to")! }).end();
    response.end(JSON.stringify({ method: request.method, headers: request.headers, body: await text(request) }));
  };
  const [site, other, paying] = [await serve(context, answer), await serve(context, answer), newFetch()];
  const request = { method: "POST", body: "hello", headers: { authorization: "secret" } };
  for (const status of [301, 302, 303, 307, 308]) {
    for (const to of ["/file", `${other}/file`]) {
      const paid = await paying(`${site}/paid?status=${status}&to=${to}`, request);
      const free = await fetch(`${site}/free?status=${status}&to=${to}`, request);
      assert.deepEqual([paid.url, paid.redirected, await paid.json()], [free.url, true, await free.json()]);
    }
  }
  const url = `${site}/paid?status=302&to=${other}/paid`;
  assert.match(await (await paying(url)).text(), /"redirected"/);
  assert.equal((await paying(url, { redirect: "manual" })).status, 302);
  await assert.rejects(paying(url, { redirect: "error" }), TypeError);
});

test("an answer that breaks off is fetched again under the same call", async (context) => {
  const calls = new Set();
  const site = await serve(context, (request, response) => {
    const { call, seq } = JSON.parse(atob(String(request.headers["payment-signature"]))).payload.order;
    calls.add(call);
    response.setHeader("content-length", 4).write("wo", () => (seq === 1 ? response.destroy() : response.end("rk")));
  });
  assert.deepEqual([await (await newFetch()(`${site}/paid`)).text(), calls.size], ["work", 1]);
});

test("the largest answer that a gateway keeps is fetched again", async (context) => {
  const rest = Buffer.alloc((16 << 20) - 1);
  const site = await serve(context, (request, response) => {
    const { seq } = JSON.parse(atob(String(request.headers["payment-signature"]))).payload.order;
    response.setHeader("content-length", 16 << 20);
    response.write("w", () => (seq === 1 ? response.destroy() : response.end(rest)));
  });
  assert.equal((await (await newFetch()(`${site}/paid`)).arrayBuffer()).byteLength, 16 << 20);
});

/** Answers each try with the next text, in chunks. All but the last break off. */
function serveChunks(context: TestContext, texts: string[]): Promise<string> {
  return serve(context, (request, response) => {
    const { seq } = JSON.parse(atob(String(request.headers["payment-signature"]))).payload.order;
    response.write(texts[seq - 1], () => (seq < texts.length ? response.destroy() : response.end()));
  });
}

test("an answer of unknown length goes on where it broke off", async (context) => {
  const site = await serveChunks(context, ["wo", ...Array<string>(6).fill("w"), "wor", "work"]);
  assert.equal(await (await newFetch()(`${site}/paid`)).text(), "work");
});

test("an answer is waited for until the gateway has noticed its break", async (context) => {
  let now = performance.now();
  context.mock.method(performance, "now", () => now);
  const site = await serve(context, (request, response) => {
    const { seq } = JSON.parse(atob(String(request.headers["payment-signature"]))).payload.order;
    if (seq === 1) return void response.write("wo", () => response.destroy());
    now += 61_000;
    const running = encodeHeader({ success: false, errorReason: "meterline_running" });
    if (seq < 4) response.writeHead(409, { "payment-response": running });
    response.end("work");
  });
  assert.equal(await (await newFetch()(`${site}/paid`)).text(), "work");
});

test("another answer is never joined to one that broke off", () => {
  for (const other of ["walk", "w"]) {
    const progress = new AnswerProgress();
    progress.newPart(Buffer.from("wo"));
    progress.restart();
    assert.deepEqual([progress.newPart(Buffer.from(other)).length, progress.isLevel], [0, false]);
  }
});

test("an answer is asked for again although it has decoded to more than a gateway keeps", () => {
  const [progress, start] = [new AnswerProgress(), Buffer.alloc(17 << 20)];
  progress.newPart(start);
  assert.ok(progress.restart());
  assert.equal(Buffer.from(progress.newPart(Buffer.concat([start, Buffer.from("rest")]))).toString(), "rest");
});

test("the end of a connection is never the end of a paid answer", async (context) => {
  const site = await serve(context, (request, response) => {
    const { seq } = JSON.parse(atob(String(request.headers["payment-signature"]))).payload.order;
    const closed = { "payment-response": encodeHeader({ success: false, errorReason: "meterline_closed" }) };
    if (seq > 1) return void (request.url!.includes("kept") ? response : response.writeHead(410, closed)).end("work");
    response.setHeader("connection", "close");
    if (request.url!.includes("unframed")) response.removeHeader("transfer-encoding");
    response.write("wo", () => (request.url!.includes("whole") ? response.end("rk") : request.socket.end()));
  });
  const read = async (query: string) => (await newFetch()(`${site}/paid?${query}`)).text();
  for (const query of ["whole", "kept", "kept&unframed"]) assert.equal(await read(query), "work");
  for (const query of ["chunked", "unframed"]) await assert.rejects(read(query), TypeError);
});

/** A model whose answers cost 1, and have ended before their heads arrive. Its first payment is 100. */
function quickModel(): typeof fetch {
  let [paid, charged] = [0, 0];
  return async (_, init) => {
    const payment = new Headers(init?.headers).get("payment-signature");
    const required = { "payment-required": encodeHeader({ accepts: [TERMS] }) };
    if (!payment) return Response.json({ prices: PRICES }, { status: 402, headers: required });
    const { voucher, order } = JSON.parse(atob(payment)).payload;
    paid = Math.max(paid, Number(voucher.total));
    const need = charged + Number(order.limit);
    const [success, extra] = [paid >= need, { standing: `${charged}`, total: `${paid}`, need: `${need}` }];
    charged += Number(success);
    const settlement = encodeHeader({ success, errorReason: success ? undefined : "meterline_short", extra });
    const headers = { "payment-response": settlement, "content-type": "text/event-stream" };
    return new Response("data: {}\n\ndata: {}\n\n", { status: success ? 200 : 402, headers });
  };
}

for (const ending of ["aborted unread", "aborted between reads", "left unread"]) {
  test(`streams that are ${ending} leave their credit to the next`, async () => {
    const wallet = new Wallet(new Signer(Buffer.alloc(32), "0/0"), { perRun: 100_000 });
    const paying = payingFetch(wallet, quickModel());
    const body = '{"model":"counter","messages":[],"stream":true}';
    for (let calls = 0; calls < 20; calls++) {
      const controller = new AbortController();
      const response = await paying("http://localhost", { method: "POST", body, signal: controller.signal });
      assert.equal(response.status, 200);
      if (ending === "aborted between reads") await response.body!.getReader().read();
      if (ending !== "left unread") controller.abort();
    }
    assert.equal(Number(wallet.spent), 119);
  });
}

test("a key from a clock that is ahead names its call", async () => {
  const time = (Date.now() + 300_000).toString(16).padStart(12, "0");
  const request = { headers: { "idempotency-key": `${time.slice(0, 8)}-${time.slice(8)}-7000-8000-000000000000` } };
  const calls: unknown[] = [];
  async function refuse(_: unknown, init?: RequestInit) {
    const payment = new Headers(init?.headers).get("payment-signature");
    if (payment) calls.push(JSON.parse(atob(payment)).payload.order.call);
    const headers = new Headers({ "payment-required": encodeHeader({ accepts: [{ ...TERMS, extra: {} }] }) });
    if (payment) headers.set("payment-response", encodeHeader({ success: false, errorReason: "meterline_expired" }));
    return new Response("{}", { status: 402, headers });
  }
  for (let tries = 0; tries < 2; tries++) {
    const wallet = new Wallet(new Signer(Buffer.alloc(32), "0/0"), { perRun: 1000 });
    assert.match(
      await (await payingFetch(wallet, refuse)("http://localhost", request)).text(),
      /meterline_expired.*clock/,
    );
  }
  assert.deepEqual(calls, [calls[0], calls[0]]);
});
