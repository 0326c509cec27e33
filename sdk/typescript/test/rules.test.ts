// Runs sdk/wallet-cases.txt, whose head explains it.

import assert from "node:assert/strict";
import { createPrivateKey, sign } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";

import { Call } from "../src/call.js";
import { type Payment, PaymentError, Signer, Wallet } from "../src/index.js";
import { decodeHeader, encodeHeader, fields, type Json, text } from "../src/messages.js";
import { OfferCache } from "../src/offers.js";
import { type Flow, Reply } from "../src/payment.js";

const CASES = readFileSync(new URL("../../../wallet-cases.txt", import.meta.url), "utf8");
const LEDGER = Buffer.from("ledger01");
const [SIGNER, FORGER] = [new Signer(Buffer.alloc(32, 1), "2/5"), new Signer(Buffer.alloc(32), "2/5")];
const RATES = { input: 0, cached: 0, written: 0, fee: 0, output: 1_000_000 };
const MODEL = { ...RATES, templateTokens: 0, context: 10_000, maxOutput: 1000, prepayPercent: 10 };
const PRICES = JSON.stringify({ prices: { format: "chat", models: { m: MODEL } } });
const FOLLOW_UP = `/?meterline-call=${"0".repeat(32)}`;

type Options = Record<string, string | undefined>;

const bill = (charged: string) => ({ usage: { input: 0, cached: 0, written: 0, output: Number(charged) }, charged });

const receipt = (totals: string) =>
  "00".repeat(18) + Buffer.from(BigUint64Array.from(totals.split(".."), BigInt).buffer).toString("hex");

function keyOf(byte: string) {
  const key = Buffer.concat([Buffer.from("302e020100300506032b657004220420", "hex"), Buffer.alloc(32, Number(byte))]);
  return createPrivateKey({ key, format: "der", type: "pkcs8" });
}

const publicKeyOf = (byte: string) =>
  Buffer.from(keyOf(byte).export({ format: "jwk" }).x!, "base64url").toString("hex");

/** The cases' hubs and indexes are below 256. */
function signedMove(move: string) {
  const [key = "", from = "", to = "", expires = 2 ** 32 - 1] = move.split(":");
  const bytes = ([hub = 0, index = 0]: number[]) => Buffer.from([hub, 0, index, 0, 0, 0]);
  const accounts = [from, to].map((it) => bytes(it.split("/").map(Number)));
  const message = Buffer.concat([Buffer.from("\x04MLa1"), LEDGER, ...accounts, Buffer.alloc(4)]);
  message.writeUInt32LE(Number(expires), message.length - 4);
  return { to, expires: Number(expires), signature: sign(null, message, keyOf(key)).toString("hex") };
}

/** One call, with the test in the place of its transport. */
class Caller {
  readonly call: Call;
  readonly orders: Json[] = [];
  flow: Flow<unknown>;
  reserve: unknown;
  account: unknown;
  paused = 0;

  constructor(
    wallet: Wallet,
    private readonly options: Options,
    private readonly isModel = false,
  ) {
    const body = JSON.stringify({ model: "m", max_tokens: Number(options.price), stream: Boolean(options.stream) });
    const url = new URL(options.origin ?? "https://api.example");
    this.call = new Call({ wallet, offers: new OfferCache() }, "POST", url, Buffer.from(body));
    this.flow = this.call.start();
    void this.flow.next();
  }

  nameTerms(changes: Options = {}) {
    const { price: amount, provider: payTo = "7", ledger = "ledger01" } = Object.assign(this.options, changes);
    const terms = {
      scheme: "batch-settlement",
      network: `mline:${Buffer.from(ledger).toString("hex")}`,
      asset: "meterline",
    };
    const accepts = [{ ...terms, amount, payTo, extra: this.isModel ? { pricesId: "1" } : {} }];
    return this.goOn(new Reply(402, new Headers({ "payment-required": encodeHeader({ accepts }) }), PRICES));
  }

  settle(code: string, { amount, due, charged, forged, ...rest }: Options, ended: unknown[] = []) {
    const total = forged ?? rest.total!;
    const voucher = { ...(forged ? FORGER : SIGNER).sign(LEDGER, 7, BigInt(total)), total };
    const notes = {
      due: due && { url: FOLLOW_UP, limit: due },
      bill: charged && bill(charged),
      receipt: rest.receipt && receipt(rest.receipt),
      moves:
        rest.movedTo &&
        (rest.signed ?? `1:${text(this.account)}:${rest.movedTo}`).split(",").filter(Boolean).map(signedMove),
    };
    const raw = Object.entries(rest).flatMap(([name, it]) =>
      name.startsWith("json.") ? [[name.slice(5), JSON.parse(it!)]] : [],
    );
    const extra = { standing: "0", ...rest, total, voucher, ended, ...notes, ...Object.fromEntries(raw) };
    const settlement = encodeHeader({ success: code === "paid", errorReason: code, amount, extra });
    const headers = { "payment-response": settlement, "content-type": this.options.stream ? "text/event-stream" : "" };
    return this.goOn(new Reply(code === "paid" && !due ? 200 : 402, new Headers(headers)));
  }

  async goOn(reply = new Reply()): Promise<string> {
    try {
      for (let pauses = 0; pauses < 10; pauses++) {
        const step = await this.flow.next(reply);
        if (step.done) return "done";
        if (typeof step.value === "number") {
          this.paused += step.value;
          continue;
        }
        const payload = fields(decodeHeader(step.value.payment!).payload);
        const [voucher, order] = [fields(payload.voucher), fields(payload.order)];
        this.orders.push(order);
        this.reserve = payload.reserve ?? "none";
        this.account = voucher.account;
        return step.value.method === "DELETE" ? "declines" : `${text(voucher.total)}/${text(order.limit)}`;
      }
      return "waits";
    } catch (error) {
      return error instanceof PaymentError ? error.code : String(error);
    }
  }
}

for (const rules of CASES.trim().split("\n\n").slice(1)) {
  const [title, ...lines] = rules.split("\n");
  test(title!.slice(2), async (context) => {
    const [calls, told] = [new Map<string, Caller>(), [] as Payment[]];
    const idOf = (name: string) => calls.get(name)!.orders.at(-1)!.call;
    let [wallet, total, now] = [new Wallet(SIGNER, { perRun: 0 }), "0", 0];
    context.mock.method(performance, "now", () => now);
    context.mock.method(Date, "now", () => Math.floor(now));
    for (let line; (line = lines.shift());) {
      const [command, expected] = line.split(" -> ");
      const words = command!.split(" ");
      const options: Options = Object.fromEntries(words.filter((it) => it.includes("=")).map((it) => it.split("=")));
      const [name = "", verb = "", ...rest] = words.filter((it) => !it.includes("="));
      const caller = calls.get(name)!;
      let result;
      const paused = caller?.paused;
      if (!options.for) now++;
      if (name === "wallet") {
        const [perProvider, perCall] = [options.per_provider, options.per_call].map((it) =>
          it ? BigInt(it) : undefined,
        );
        const settings = { origins: options.origins?.split(",") ?? "any", exclusive: Boolean(options.exclusive) };
        const folder = mkdtempSync(`${tmpdir()}/meterline-`);
        context.after(() => rmSync(folder, { recursive: true }));
        wallet = new Wallet(Object.assign(SIGNER.forAccount(SIGNER.account), { file: `${folder}/key` }), {
          [options.lasting ? "budget" : "perRun"]: BigInt(verb),
          perProvider,
          perCall,
          ...settings,
          network: options.origins ? undefined : `mline:${LEDGER.toString("hex")}`,
          owner: options.owner && publicKeyOf(options.owner),
          onPayment: (it) => told.push(it),
        });
      } else if (name === "known") {
        const first = new Caller(wallet, { ...options, price: "1" });
        await first.nameTerms();
        await first.settle("meterline_refused", { total: (total = verb), standing: verb });
      } else if (name === "after") now += 1000 * Number(verb);
      else if (name === "spent") assert.equal(wallet.spent, BigInt(verb));
      else if (name === "told") assert.equal(`told ${told.map((it) => `${it.status}:${it.amount}`).join(" ")}`, line);
      else if (verb === "costs" || verb === "asks") {
        calls.set(name, new Caller(wallet, { ...options, price: rest[0] }, verb === "asks"));
        result = await calls.get(name)!.nameTerms();
      } else if (verb === "terms") result = await caller.nameTerms(options);
      else if (verb === "lists") assert.deepEqual(caller.orders.at(-1)!.unanswered, rest.map(idOf), line);
      else if (verb === "reserves") assert.equal(caller.reserve, rest[0], line);
      else if (verb === "from") assert.equal(caller.account, rest[0], line);
      else if (verb === "dated") assert.equal(parseInt(text(idOf(name)).slice(0, 12), 16), 1000 * Number(rest[0]));
      else if (verb === "has") {
        const ids = new Set(caller.orders.map((it) => it.call));
        assert.deepEqual([ids.size, caller.orders.at(-1)!.seq], rest.map(Number));
      } else if (verb === "needs") {
        caller.flow = caller.call.topUp({
          path: FOLLOW_UP,
          limit: BigInt(rest[0]!),
          least: BigInt(options.least ?? 0),
        });
        result = await caller.goOn();
      } else if (verb === "billed") caller.call.checkBill(bill(rest[0]!));
      else if (verb === "resumes") result = await caller.goOn();
      else if (Number(verb)) result = await caller.goOn(new Reply(Number(verb)));
      else if (verb === "lost") result = await caller.goOn(Reply.failed({ error: "lost" }));
      else {
        total = options.total ??= total;
        result = await caller.settle(verb, options, Array.from(options.ended ?? "", idOf));
      }
      if (options.for && result?.includes("/")) {
        now += caller.paused - paused;
        assert(caller.paused < 1000 * Number(options.for) + 2000, line);
        lines.unshift(line);
        continue;
      }
      assert(!options.for || caller.paused >= 1000 * Number(options.for), line);
      assert.equal(result, expected, `${line}, but got ${result}`);
    }
  });
}
