// A wrapper for the official facilitator client, which cancels a settlement whose `success` may have been lost.
//
// The facilitator charges before it answers. Only the service knows that no answer came, and so that no work followed.
// This is "Cancelling a settlement" in docs/x402.md.

import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import type { FacilitatorClient } from "@x402/core/server";
import type { PaymentPayload, PaymentRequirements } from "@x402/core/types";

/** The wrapper adds this to each supported kind, so that `ServerScheme` knows that it is in use. */
export const CANCELS = "cancelsLostSettlements";
/** Once this many cancellations wait, each settlement must first send one of them. So none is ever dropped. */
const MAX_WAITING = 1024;
const RETRY_MS = 500;
/** A proxy that repeats a request can turn a `success` into one of these. */
const MAY_HIDE_A_SUCCESS: unknown[] = ["meterline_replay", "meterline_superseded", "meterline_bad_challenge"];

/** `new x402ResourceServer(new Facilitator(new HTTPFacilitatorClient({ url })))` */
export class Facilitator implements FacilitatorClient {
  readonly #client: FacilitatorClient;
  /** The cancellations that the facilitator has not answered yet, oldest first. */
  readonly #waiting: PaymentRequirements[] = [];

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
    if (this.#waiting.length >= MAX_WAITING) await this.#send(...withoutPayment(this.#waiting.pop()!));
    return this.#send(payload, withExtra(requirements, { settlementKey: randomBytes(16).toString("hex") }));
  }

  async #send(payload: PaymentPayload, keyed: PaymentRequirements) {
    let answer;
    try {
      answer = await this.#client.settle(payload, keyed);
      return answer;
    } finally {
      if (!answer || MAY_HIDE_A_SUCCESS.includes(answer.errorReason)) {
        this.#waiting.push(withExtra(keyed, { cancel: true }));
        if (this.#waiting.length === 1) void this.#cancelAll();
      }
    }
  }

  async #cancelAll() {
    for (let oldest; (oldest = this.#waiting[0]);) {
      try {
        await this.#client.settle(...withoutPayment(oldest));
        this.#waiting.shift();
      } catch {
        await sleep(RETRY_MS, undefined, { ref: false });
      }
    }
  }
}

/** It has nothing of the payer's, who could otherwise make a cancellation fail for ever. */
function withoutPayment(cancellation: PaymentRequirements): [PaymentPayload, PaymentRequirements] {
  return [{ x402Version: 2, accepted: cancellation, payload: {} }, cancellation];
}

function isOurs({ network }: { network: string }): boolean {
  return network.startsWith("meterline:");
}

function withExtra<T extends { extra?: object }>(message: T, extra: object): T {
  return { ...message, extra: { ...message.extra, ...extra } };
}
