// The test vectors of the protocol, and the wallet's rules.

import assert from "node:assert/strict";
import { chmodSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";

import { Call, type Exchange, type Send } from "../src/call.js";
import { PaymentError, Signer, Wallet } from "../src/index.js";
import { decodeHeader, encodeHeader, fields, type Json, parseSettlement, type Terms } from "../src/messages.js";
import { OfferCache } from "../src/offers.js";
import type { Step } from "../src/wallet.js";

const read = (path: string) => readFileSync(new URL(`../../../../${path}`, import.meta.url), "utf8");
const vectors = JSON.parse(read("docs/vectors.json"));
const ledger = Buffer.from(vectors.ledger, "hex");
const seed: string = vectors.payments.signer.seed;
const signer = new Signer(Buffer.from(seed, "hex"), "2/5");

function terms(provider: number, price: bigint): Terms {
  return { network: `meterline:${vectors.ledger}`, ledger, provider, price, accepted: {} };
}

test("a voucher matches the vectors", () => {
  const expected = vectors.payments.voucher.value;
  assert.deepEqual(signer.sign(ledger, 7, 200n), { ...expected, total: BigInt(expected.total) });
  assert(signer.signed(ledger, 7, 200n, expected.signature));
  assert(!signer.signed(Buffer.alloc(8), 7, 200n, expected.signature));
  assert(!signer.signed(ledger, 8, 200n, expected.signature));
  assert(!signer.signed(ledger, 7, 201n, expected.signature));
  assert(!signer.signed(ledger, 7, 200n, "not hex"));
});

for (const rules of read("sdk/wallet-cases.txt").trim().split("\n\n").slice(1)) {
  const [title, limits, ...lines] = rules.split("\n");
  test(title!.slice(2), () => {
    const [, budget, perProvider, ...more] = limits!.split(" ");
    const { per_call, origins, exclusive } = optionsIn(more);
    const wallet = new Wallet(signer, {
      budget: Number(budget),
      perProvider: Number(perProvider),
      perCall: per_call && Number(per_call),
      origins: origins?.split(","),
      exclusive: Boolean(exclusive),
    });
    const steps = new Map<string, Step[]>();
    for (const words of lines.map((line) => line.split(" "))) {
      const [first = "", second = "", price = ""] = words;
      const options = optionsIn(words);
      if (first === "spent") {
        assert.equal(wallet.spent, BigInt(second));
      } else if (first === "sign") {
        try {
          const amount = options.amount && BigInt(options.amount);
          const earlier = steps.get(second) ?? [];
          const step = wallet.sign(
            terms(Number(options.provider ?? 7), BigInt(price)),
            options.origin ?? "",
            amount,
            earlier,
            BigInt(options.most ?? 0),
          );
          steps.set(second, [...earlier, step]);
          assert.equal(`${step.start}..${step.voucher.total}`, words.at(-1));
        } catch (error) {
          if (!(error instanceof PaymentError)) throw error;
          assert.equal(error.code, words.at(-1));
        }
      } else {
        const reply = second === "lost" ? undefined : settlement(second, options);
        wallet.close(steps.get(first)!.at(-1)!, reply, Boolean(options.resent));
      }
    }
  });
}

function optionsIn(words: string[]) {
  return Object.fromEntries(words.map((word) => word.split("=")).filter((pair) => pair.length === 2));
}

function settlement(answer: string, extra: Json) {
  const total = (extra.newest ?? extra.forged) as string | undefined;
  const author = extra.forged ? new Signer(Buffer.alloc(32), "2/5") : signer;
  const voucher = total && { ...author.sign(ledger, 7, BigInt(total)), total };
  return parseSettlement({ success: answer === "paid", errorReason: answer, extra: { ...extra, voucher } });
}

test("a dear call inquires until the total is known, although another has guessed", () => {
  const wallet = new Wallet(signer, { budget: 1000, perCall: 45 });
  const guess = wallet.sign(terms(7, 10n), "");
  assert(wallet.shouldInquire(terms(7, 10n), 40n));
  wallet.close(guess, settlement("meterline_superseded", { newest: "500" }));
  assert(!wallet.shouldInquire(terms(7, 10n), 40n));
});

test("a wallet for one ledger signs for no other", () => {
  const wallet = new Wallet(signer, { budget: 10, network: "meterline:0000000000000000" });
  assert.throws(() => wallet.sign(terms(7, 1n), ""), /unsupported_terms/);
});

test("a bad key file or account is explained", (context) => {
  const folder = mkdtempSync(`${tmpdir()}/meterline-`);
  context.after(() => rmSync(folder, { recursive: true }));
  for (const [digits, mode, account, complaint] of [
    [seed, 0o644, "0/1", /chmod 600/],
    [seed.slice(1), 0o600, "0/1", /64 hex digits/],
    [seed, 0o600, "1", /an account looks like/],
    [seed, 0o600, "65536/1", /an account looks like/],
  ] as const) {
    const path = `${folder}/${mode}`;
    writeFileSync(path, digits);
    chmodSync(path, mode);
    assert.throws(() => Wallet.fromKeyFile(path, { account, budget: 1 }), complaint);
  }
});

test("a limit that would not hold is refused", () => {
  for (const [options, complaint] of [
    [{ perCall: 0.5 }, /perCall must be a whole number/],
    [{ origins: "https://api.example" }, /origins must be a list/],
    [{ origins: ["api.example"] }, /origins must be a list/],
    [{ origins: ["https://api.example/v1"] }, /origins must be a list/],
    [{ origins: ["https://*.example"] }, /origins must be a list/],
    [{ per_call: 5 }, /no option "per_call"/],
  ] as const) {
    assert.throws(() => new Wallet(signer, { budget: 1, ...options }), complaint);
  }
});

test("a refusal says nothing of a copy that was pending", async () => {
  async function toldAfter(...reasons: string[]) {
    const statuses: string[] = [];
    const wallet = new Wallet(signer, { budget: 1000, onPayment: (payment) => statuses.push(payment.status) });
    const call = new Call({ wallet, offers: new OfferCache() }, "GET", new URL("http://api.example"), new Uint8Array());
    const accepted = { scheme: "batch-settlement", network: `meterline:${vectors.ledger}`, asset: "meterline" };
    const replies = [
      new Headers({ "payment-required": encodeHeader({ accepts: [{ ...accepted, amount: "250", payTo: "7" }] }) }),
      ...reasons.map(
        (errorReason) => new Headers({ "payment-response": encodeHeader({ success: false, errorReason }) }),
      ),
    ];
    const error = await call.start(async () => ({ status: 402, headers: replies.shift()! })).catch((error) => error);
    return [statuses, error.code];
  }
  for (const refusal of ["meterline_frozen", "meterline_refused", "insufficient_funds"]) {
    assert.deepEqual(await toldAfter(refusal), [["refused"], refusal]);
    // The last two are what a middleware says when it has lost its facilitator.
    for (const undecided of ["settlement_pending", "fetch failed", ""]) {
      assert.deepEqual(await toldAfter(undecided, refusal), [["unknown"], "settlement_pending"]);
    }
  }
  assert.deepEqual(await toldAfter("meterline_inconclusive"), [["unknown"], "settlement_pending"]);
  const busy = Array<string>(4).fill("meterline_busy");
  assert.deepEqual(await toldAfter("settlement_pending", ...busy), [["unknown"], "settlement_pending"]);
  assert.equal((await toldAfter("meterline_busy", ...busy))[1], "meterline_busy");
});

// Seven vouchers are refused. Only the second site shows each one back, so that the next is for new totals.
test("a kept answer is signed for again until five vouchers could be kept", async () => {
  const reply = (answer: Json) => ({ status: 402, headers: new Headers({ "payment-response": encodeHeader(answer) }) });
  for (const [errorReason, vouchers, isPaid] of [
    ["meterline_early", 8, true],
    ["meterline_superseded", 5, false],
  ] as const) {
    const payer = {
      wallet: new Wallet(signer, { budget: 10_000 }),
      offers: new OfferCache(),
      approved: terms(7, 250n),
    };
    const call = new Call(payer, "GET", new URL("http://api.example"), new Uint8Array());
    await assert.rejects(call.start(async () => reply({ success: false, errorReason: "insufficient_funds" })));
    let sent = 0;
    const site: Exchange = async ({ payment }) => {
      if (!payment) return reply({});
      const extra = isPaid ? {} : { voucher: fields(decodeHeader(payment).payload).voucher };
      return reply({ success: ++sent === 8, errorReason, extra });
    };
    const outcome = await call.topUp(site, { path: "/due", amount: 100n }, true).catch(() => undefined);
    assert.deepEqual([sent, Boolean(outcome)], [vouchers, isPaid]);
  }
});

// The other wallet pays just before each of twelve tries. No inquiry is answered.
test("a payment that another wallet overtakes is signed again up to the ceiling", async () => {
  const reply = (answer: Json) => ({ status: 402, headers: new Headers({ "payment-response": encodeHeader(answer) }) });
  for (const [otherStep, perCall, isPaid] of [
    [150n, 10_000n, true],
    [100n, 10_000n, true],
    [150n, 1000n, false],
  ] as const) {
    const wallet = new Wallet(signer, { budget: 10_000, perCall });
    const payer = { wallet, offers: new OfferCache(), approved: terms(7, 250n) };
    const call = new Call(payer, "GET", new URL("http://api.example"), new Uint8Array());
    await call.start(async () => ({ status: 200, headers: new Headers() }));
    let total = 0n;
    let collisions = 0;
    const site: Exchange = async ({ payment }) => {
      const payload = fields(decodeHeader(payment ?? "").payload);
      if (!payment || payload.step === "0") return reply({ success: false, errorReason: "meterline_busy" });
      total += otherStep;
      const errorReason = fields(payload.voucher).total === `${total}` ? "meterline_replay" : "meterline_superseded";
      const extra = { voucher: { ...signer.sign(ledger, 7, total), total: `${total}` } };
      return reply({ success: ++collisions === 13, errorReason, extra });
    };
    const outcome = await call.topUp(site, { path: "/need", amount: 100n }).catch(() => undefined);
    assert.deepEqual([Boolean(outcome), collisions], [isPaid, isPaid ? 13 : 9]);
    assert(wallet.spent <= perCall);
  }
});

// Seven vouchers are lost once and then refused, and each challenge finds the answer still due.
test("an answer that is due again is paid for until five vouchers could be kept", async () => {
  const reply = (answer: Json) => ({ status: 402, headers: new Headers({ "payment-response": encodeHeader(answer) }) });
  for (const [errorReason, vouchers, isPaid] of [
    ["meterline_early", 8, true],
    ["meterline_replay", 5, false],
    ["meterline_short", 5, false],
  ] as const) {
    const wallet = new Wallet(signer, { budget: 10_000 });
    wallet.close(wallet.sign(terms(7, 250n), "http://api.example"), settlement("paid", { credit: "250" }));
    const payer = { wallet, offers: new OfferCache(), approved: terms(7, 250n) };
    const call = new Call(payer, "GET", new URL("http://api.example"), new Uint8Array());
    const due = { success: true, extra: { due: { url: "/.meterline/a/due", amount: "100" } } };
    let sent = 0;
    const site: Exchange = async ({ payment, method }) => {
      const payload = fields(decodeHeader(payment ?? "").payload);
      if (method !== "POST" || payload.step === "0") return reply(due);
      if (++sent % 2) return { status: 429, headers: new Headers() };
      const extra = { challenge: "c".repeat(32), voucher: isPaid ? undefined : payload.voucher };
      return reply(sent === 16 ? { success: true } : { success: false, errorReason, extra });
    };
    const error = await call.start(site).catch((error) => error);
    assert.deepEqual([sent, !error], [2 * vouchers, isPaid]);
  }
});

/** Its first due is 100. Returns the requests that the replies were given to, and then the next, if any. */
async function payForAnAnswer(replies: (Json | undefined)[]): Promise<Send[]> {
  const wallet = new Wallet(signer, { budget: 10_000 });
  wallet.close(wallet.sign(terms(7, 250n), "http://api.example"), settlement("paid", { credit: "250" }));
  const payer = { wallet, offers: new OfferCache(), approved: terms(7, 250n) };
  const answers = [answerIsDue(100), ...replies, { success: true }];
  const sends: Send[] = [];
  const site: Exchange = async (send) => {
    const answer = answers[sends.push(send) - 1];
    if (!answer) return { status: 502, headers: new Headers() };
    return { status: 402, headers: new Headers({ "payment-response": encodeHeader(answer) }) };
  };
  await new Call(payer, "GET", new URL("http://api.example"), new Uint8Array()).start(site).catch(() => undefined);
  return sends.slice(1);
}

function answerIsDue(amount: number): Json {
  return { success: true, extra: { due: { url: "/.meterline/a/due", amount: `${amount}` } } };
}

// The refusals show a voucher that this wallet never signed.
test("challenges that are refused again and again are answered with pauses", async () => {
  const extra = { challenge: "c".repeat(32), voucher: { ...signer.sign(ledger, 7, 5000n), total: "5000" } };
  const refusal = { success: false, errorReason: "meterline_superseded", extra };
  const sends = await payForAnAnswer([undefined, ...Array(9).fill(refusal)]);
  assert.deepEqual(
    sends.slice(6).map((send) => Boolean(send.backoffMs)),
    Array(5).fill(true),
  );
});

test("a challenge that comes at the last try is answered", async () => {
  const busy = { success: false, errorReason: "meterline_busy" };
  const challenge = "c".repeat(32);
  const sends = await payForAnAnswer([...Array(4).fill(busy), undefined, { ...busy, extra: { challenge } }]);
  assert.deepEqual(
    sends.map((send) => send.method),
    Array(7).fill("POST"),
  );
  assert.equal(fields(decodeHeader(sends[6]!.payment!).payload).challenge, challenge);
});

test("a due and a challenge that a proxy repeats are answered, and the due is not called refused", async () => {
  const statuses: string[] = [];
  const wallet = new Wallet(signer, { budget: 1000, onPayment: (payment) => statuses.push(payment.status) });
  const payer = { wallet, offers: new OfferCache(), approved: terms(7, 250n) };
  const call = new Call(payer, "GET", new URL("http://api.example"), new Uint8Array());
  await call.start(async () => ({ status: 200, headers: new Headers() }));
  const refusals = ["meterline_replay", "meterline_bad_challenge"];
  const site: Exchange = async () => {
    const errorReason = refusals.shift();
    const answer = { success: !errorReason, errorReason, extra: { challenge: "c".repeat(32) } };
    return { status: 402, headers: new Headers({ "payment-response": encodeHeader(answer) }) };
  };
  await call.topUp(site, { path: "/due", amount: 100n }, true);
  assert.equal(statuses.at(-1), "unknown");
});

test("a due that credit has lowered is signed for again", async () => {
  const early = { success: false, errorReason: "meterline_early" };
  const challenge = { ...early, extra: { challenge: "c".repeat(32) } };
  const sends = await payForAnAnswer([undefined, challenge, answerIsDue(10), early]);
  assert.deepEqual(
    sends.map((send) => send.method),
    Array(5).fill("POST"),
  );
});

// It says that the total has fallen, and then shows the old voucher again.
test("a site cannot pass off a wallet's own voucher as another's", () => {
  const wallet = new Wallet(signer, { budget: 1000 });
  const steps: Step[] = [];
  for (const [answer, extra] of [
    ["superseded", { newest: "10" }],
    ["early", { total: "0" }],
    ["superseded", { newest: "10" }],
  ] as const) {
    steps.push(wallet.sign(terms(7, 10n), "", BigInt(10 - steps.length), steps));
    wallet.close(steps.at(-1)!, settlement(`meterline_${answer}`, extra));
  }
  assert(!wallet.isOvertaken(steps[0]!));
});

test("an answer is paid for with credit only if the deposit makes up the rest", async () => {
  const reply = (answer: Json) => ({ status: 402, headers: new Headers({ "payment-response": encodeHeader(answer) }) });
  for (const available of ["39", "40"]) {
    const payer = { wallet: new Wallet(signer, { budget: 1000 }), offers: new OfferCache(), approved: terms(7, 250n) };
    const call = new Call(payer, "GET", new URL("http://api.example"), new Uint8Array());
    await call.start(async () => ({ status: 200, headers: new Headers() }));
    const extra = { credit: "60", available, challenge: "c".repeat(32) };
    const site: Exchange = async ({ payment }) => {
      const success = fields(decodeHeader(payment ?? "").payload).challenge === extra.challenge;
      return reply({ success, errorReason: "insufficient_funds", extra });
    };
    const outcome = await call.topUp(site, { path: "/due", amount: 100n }, true).catch(() => undefined);
    assert.equal(Boolean(outcome), available === "40");
  }
});

test("a payment that keeps reaching the wrong instance is repeated at uneven intervals", async () => {
  const payer = { wallet: new Wallet(signer, { budget: 1000 }), offers: new OfferCache(), approved: terms(7, 250n) };
  const call = new Call(payer, "GET", new URL("http://api.example"), new Uint8Array());
  await call.start(async () => ({ status: 200, headers: new Headers() }));
  const pauses = new Set<number | undefined>();
  const balancer: Exchange = async ({ backoffMs, payment }) => {
    if (payment) pauses.add(backoffMs);
    return { status: 409, headers: new Headers() };
  };
  await assert.rejects(call.topUp(balancer, { path: "/need", amount: 100n }));
  assert.ok(pauses.size > 16);
});

test("unanswered calls that no server has been told of are named first", () => {
  const { unanswered } = new Wallet(signer, { budget: 1 });
  const calls = Array.from({ length: 66 }, (_, number) => `${number}`);
  for (const call of calls) unanswered.add("site", call);
  assert.deepEqual([unanswered.at("site"), unanswered.at("another")], [calls.slice(0, 64), []]);
  unanswered.noteTold("site", calls.slice(0, 1));
  for (const call of calls.slice(64)) unanswered.add("site", call);
  assert.deepEqual(unanswered.at("site"), calls.slice(1, 65));
});

test("each of two instances is told of all unanswered calls", () => {
  const { unanswered } = new Wallet(signer, { budget: 1 });
  const calls = Array.from({ length: 128 }, (_, number) => String(number));
  for (const call of calls) unanswered.add("site", call);
  const instances = [new Set<string>(), new Set<string>()];
  for (let payment = 0; payment < 200; payment++) {
    const named = unanswered.at("site");
    for (const call of named) instances[payment % 2]!.add(call);
    unanswered.noteTold("site", named);
  }
  assert.deepEqual(instances, [new Set(calls), new Set(calls)]);
});

test("a full list of unanswered calls gives up only those that it has told of", () => {
  const { unanswered } = new Wallet(signer, { budget: 1 });
  const calls = Array.from({ length: 16_384 }, (_, number) => String(number));
  for (const call of [...calls, "no room"]) unanswered.add("site", call);
  unanswered.noteTold("site", calls.slice(0, 1));
  for (const call of ["room", "no room"]) unanswered.add("site", call);
  const heard: string[] = [];
  for (let payment = 0; payment < 16_384 / 64; payment++) {
    const named = unanswered.at("site");
    heard.push(...named);
    unanswered.noteTold("site", named);
  }
  assert.deepEqual(heard, [...calls.slice(1), "room"]);
});
