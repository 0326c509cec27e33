// A wrapper for the official facilitator client, which tells the facilitator what became of each settlement.
//
// The facilitator charges before it answers. Only the service knows whether that answer came, and how the work went.
// This is "Confirming and cancelling" in docs/x402.md.

import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import type { FacilitatorClient } from "@x402/core/server";
import type { PaymentPayload, PaymentRequirements, SettleResponse } from "@x402/core/types";

import { hasGivenUp } from "./express.js";
import { IN_REASON } from "./mcp.js";
import { encodeHeader, fields, NETWORK_PREFIX } from "./messages.js";
import { MAX_LISTED } from "./pair.js";

/** The wrapper adds this to each supported kind, so that `ServerScheme` knows that it is in use. */
export const CANCELS = "cancelsLostSettlements";
/** Once this many reports wait, each settlement must first send one of them. So none is ever dropped. */
const MAX_WAITING = 1024;
const RETRY_MS = 500;
/** How long an answer waits for its confirmation. It is then withheld, and its charge is cancelled. */
const CONFIRM_WAIT_MS = 60_000;
/** How long an error waits for its cancellation, which then goes on without it. */
const REPORT_WAIT_MS = 1000;
/** A handler that has run for this long gets no more time. */
const MAX_WORK_S = 86_400;
/** A handler's time is renewed four times within it, or within this. */
const MAX_RENEWAL_S = 300;
/** These refuse every copy of a request. After any other refusal, a copy that a proxy made may yet be charged. */
const FINAL = /^(invalid_.*|meterline_(no_binding|bad_binding|bad_signature|wrong_origin|inquiry|cancelled))$/;
/** The facilitator's store is down. */
const BUSY = "meterline_busy";
const VOUCHER_FIELDS = ["account", "provider", "total", "signature"];
const ORDER_FIELDS = ["key", "origin", "call", "seq", "limit", "unanswered", "signature"];

type Report = [PaymentPayload, PaymentRequirements];

/** `new x402ResourceServer(new Facilitator(new HTTPFacilitatorClient({ url })))` */
export class Facilitator implements FacilitatorClient {
  readonly #client: FacilitatorClient;
  /** The confirmations and cancellations that the facilitator has not answered yet, oldest first. */
  readonly #waiting: Report[] = [];
  /** The settlements whose handlers are running. A middleware names one by the same payload object each time. */
  readonly #working = new WeakMap<
    PaymentPayload,
    { keyed: PaymentRequirements; answer: SettleResponse; timer?: NodeJS.Timeout }
  >();

  constructor(client: FacilitatorClient) {
    this.#client = client;
  }

  async getSupported() {
    const supported = await this.#client.getSupported();
    const kinds = supported.kinds.map((kind) => (isOurs(kind) ? withExtra(kind, { [CANCELS]: true }) : kind));
    return { ...supported, kinds };
  }

  verify(payload: PaymentPayload, requirements: PaymentRequirements) {
    return this.#client.verify(payload, requirements);
  }

  async settle(payload: PaymentPayload, requirements: PaymentRequirements) {
    if (!isOurs(requirements)) return this.#client.settle(payload, requirements);
    const [work, { cancel, paymentFlow }] = [this.#working.get(payload), fields(requirements.extra)];
    if (work && (cancel !== undefined || paymentFlow === "escrow")) {
      clearInterval(work.timer);
      return this.#end(payload, work.keyed, work.answer, Boolean(cancel));
    }
    if (this.#waiting.length >= MAX_WAITING) {
      const answer = await this.#send(...this.#waiting.pop()!);
      if (answer.errorReason === BUSY)
        return { success: false, errorReason: BUSY, transaction: "", network: requirements.network };
    }
    const keyed = withExtra(requirements, { settlementKey: randomBytes(16).toString("hex") });
    const confirmation = reportOf(payload, withExtra(keyed, { confirm: true }));
    // Only what a report can name is settled, or its work could never be confirmed.
    const answer = await this.#send({ ...payload, payload: { ...payload.payload, ...confirmation[0].payload } }, keyed);
    if (answer.success) {
      const timer = paymentFlow === "escrow" ? this.#renew(new WeakRef(payload), ...confirmation) : undefined;
      this.#working.set(payload, { keyed, answer, timer });
    }
    if (answer.success || !fields(payload.payload)[IN_REASON]) return answer;
    return { ...answer, errorReason: `${answer.errorReason} ${encodeHeader({ ...answer })}` };
  }

  /** A payer can make a handler slow, so its time is renewed for as long as it may yet answer. */
  #renew(held: WeakRef<object>, payload: PaymentPayload, keyed: PaymentRequirements): NodeJS.Timeout {
    const deadline = performance.now() + 1000 * MAX_WORK_S;
    const renew = () => {
      const payment = held.deref();
      if (!payment || hasGivenUp.get(payment)?.() || performance.now() >= deadline) return clearInterval(timer);
      this.#send(...reportOf(payload, withExtra(keyed, { running: true }))).catch(() => {});
    };
    const timer = setInterval(renew, 250 * Math.min(keyed.maxTimeoutSeconds || MAX_WORK_S, MAX_RENEWAL_S));
    return timer.unref();
  }

  /** Returns what the payer is told. The price stands until its cancellation is certain. */
  async #end(payload: PaymentPayload, keyed: PaymentRequirements, settled: SettleResponse, hasFailed: boolean) {
    this.#working.delete(payload);
    if (!hasFailed && (await this.#confirm(payload, keyed))) return settled;
    const sent = this.#send(...reportOf(payload, keyed));
    const heard = await Promise.race([sent.catch(() => undefined), sleep(REPORT_WAIT_MS, undefined, { ref: false })]);
    if (hasFailed) return heard?.errorReason === "meterline_cancelled" ? { ...settled, amount: "0" } : settled;
    // A middleware then withholds the work, so no payer can disown an answer that it has.
    const why = { errorReason: "meterline_closed", errorMessage: "the call's charge could not be confirmed" };
    return { ...settled, success: false, transaction: "", amount: undefined, ...why };
  }

  async #confirm(payload: PaymentPayload, keyed: PaymentRequirements): Promise<boolean> {
    const report = reportOf(payload, withExtra(keyed, { confirm: true }));
    for (const deadline = performance.now() + CONFIRM_WAIT_MS; performance.now() < deadline;) {
      const heard = await this.#client.settle(...report).catch(() => undefined);
      if (heard && heard.errorReason !== BUSY) return heard.success;
      await sleep(RETRY_MS);
    }
    return false;
  }

  async #send(payload: PaymentPayload, keyed: PaymentRequirements) {
    let answer;
    try {
      answer = await this.#client.settle(payload, keyed);
      return answer;
    } finally {
      if (!keyed.extra.running && !(answer && isFinal(answer, keyed))) {
        this.#waiting.push(reportOf(payload, keyed));
        if (this.#waiting.length === 1) void this.#reportAll();
      }
    }
  }

  async #reportAll() {
    for (let oldest; (oldest = this.#waiting[0]);) {
      const answer = await this.#client.settle(...oldest).catch(() => undefined);
      if (answer && answer.errorReason !== BUSY) this.#waiting.shift();
      else await sleep(RETRY_MS, undefined, { ref: false });
    }
  }
}

function isReport({ extra }: PaymentRequirements): boolean {
  return Boolean(extra.cancel ?? extra.confirm);
}

function isFinal({ success, errorReason = "" }: SettleResponse, keyed: PaymentRequirements): boolean {
  return isReport(keyed) ? errorReason !== BUSY : success || FINAL.test(errorReason);
}

/** It has only the plain fields of the payer's, who could otherwise make a report fail for ever. */
function reportOf(payment: PaymentPayload, keyed: PaymentRequirements): Report {
  const { voucher, order } = fields(payment.payload);
  const payload = { voucher: plainFields(voucher, VOUCHER_FIELDS), order: order && plainFields(order, ORDER_FIELDS) };
  const accepted = isReport(keyed) ? keyed : withExtra(keyed, { cancel: true });
  return [{ x402Version: 2, accepted, payload }, accepted];
}

function plainFields(part: unknown, names: string[]): object {
  return Object.fromEntries(Object.entries(fields(part)).filter(([name, it]) => names.includes(name) && isPlain(it)));
}

function isPlain(value: unknown): boolean {
  if (Array.isArray(value))
    return value.length <= MAX_LISTED && value.every((it) => typeof it === "string" && isPlain(it));
  return typeof value === "number" ? value >>> 0 === value : typeof value === "string" && /^[ -~]{0,300}$/.test(value);
}

function isOurs({ network }: { network: string }): boolean {
  return network.startsWith(NETWORK_PREFIX);
}

export function withExtra<T extends { extra?: object }>(message: T, extra: object): T {
  return { ...message, extra: { ...message.extra, ...extra } };
}
