// A wrapper for the official facilitator client, which cancels a settlement whose `success` may have been lost.
//
// The facilitator charges before it answers. Only the service knows that no answer came, and so that no work followed.
// This is "Cancelling a settlement" in docs/x402.md.

import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import type { FacilitatorClient } from "@x402/core/server";
import type { PaymentPayload, PaymentRequirements, SettleResponse } from "@x402/core/types";

import { IN_REASON } from "./mcp.js";
import { encodeHeader, fields, NETWORK_PREFIX } from "./messages.js";
import { MAX_LISTED } from "./pair.js";

/** The wrapper adds this to each supported kind, so that `ServerScheme` knows that it is in use. */
export const CANCELS = "cancelsLostSettlements";
/** Once this many cancellations wait, each settlement must first send one of them. So none is ever dropped. */
const MAX_WAITING = 1024;
const RETRY_MS = 500;
/** These refuse every copy of a request. After any other refusal, a copy that a proxy made may yet be charged. */
const FINAL = /^(invalid_.*|meterline_(no_binding|bad_binding|bad_signature|wrong_origin|inquiry|cancelled))$/;
/** The facilitator's store is down. */
const BUSY = "meterline_busy";
const VOUCHER_FIELDS = ["account", "provider", "total", "signature"];
const ORDER_FIELDS = ["key", "origin", "call", "seq", "limit", "unanswered", "signature"];

type Cancellation = [PaymentPayload, PaymentRequirements];

/** `new x402ResourceServer(new Facilitator(new HTTPFacilitatorClient({ url })))` */
export class Facilitator implements FacilitatorClient {
  readonly #client: FacilitatorClient;
  /** The cancellations that the facilitator has not answered yet, oldest first. */
  readonly #waiting: Cancellation[] = [];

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
    if (this.#waiting.length >= MAX_WAITING) {
      const answer = await this.#send(...this.#waiting.pop()!);
      if (answer.errorReason === BUSY)
        return { success: false, errorReason: BUSY, transaction: "", network: requirements.network };
    }
    const answer = await this.#send(
      payload,
      withExtra(requirements, { settlementKey: randomBytes(16).toString("hex") }),
    );
    if (answer.success || !fields(payload.payload)[IN_REASON]) return answer;
    return { ...answer, errorReason: `${answer.errorReason} ${encodeHeader({ ...answer })}` };
  }

  async #send(payload: PaymentPayload, keyed: PaymentRequirements) {
    let answer;
    try {
      answer = await this.#client.settle(payload, keyed);
      return answer;
    } finally {
      if (!answer || !isFinal(answer, keyed)) {
        this.#waiting.push(cancellationOf(payload, keyed));
        if (this.#waiting.length === 1) void this.#cancelAll();
      }
    }
  }

  async #cancelAll() {
    for (let oldest; (oldest = this.#waiting[0]);) {
      const answer = await this.#client.settle(...oldest).catch(() => undefined);
      if (answer && answer.errorReason !== BUSY) this.#waiting.shift();
      else await sleep(RETRY_MS, undefined, { ref: false });
    }
  }
}

function isFinal({ success, errorReason = "" }: SettleResponse, keyed: PaymentRequirements): boolean {
  return keyed.extra.cancel ? errorReason !== BUSY : success || FINAL.test(errorReason);
}

/** It has only the plain fields of the payer's, who could otherwise make a cancellation fail for ever. */
function cancellationOf(payment: PaymentPayload, keyed: PaymentRequirements): Cancellation {
  const { voucher, order } = fields(payment.payload);
  const payload = { voucher: plainFields(voucher, VOUCHER_FIELDS), order: plainFields(order, ORDER_FIELDS) };
  const accepted = withExtra(keyed, { cancel: true });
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

function withExtra<T extends { extra?: object }>(message: T, extra: object): T {
  return { ...message, extra: { ...message.extra, ...extra } };
}
