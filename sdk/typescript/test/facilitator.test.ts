// The wrapper that cancels lost settlements.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import type { FacilitatorClient } from "@x402/core/server";
import type { PaymentPayload, PaymentRequirements } from "@x402/core/types";

import { Facilitator } from "../src/facilitator.js";

test("a flood of replays drops no cancellation", async () => {
  const owed = new Set<unknown>();
  let endFlood = () => {};
  // The first cancellation is held up until the flood is over.
  const holds = [new Promise<void>((resolve) => (endFlood = resolve))];
  async function settle(_: unknown, { extra }: PaymentRequirements) {
    if (!extra.cancel) {
      owed.add(extra.settlementKey);
      return { errorReason: "meterline_replay" };
    }
    await holds.pop();
    assert(owed.delete(extra.settlementKey));
    return { errorReason: "meterline_cancelled" };
  }
  const wrapper = new Facilitator({ settle } as unknown as FacilitatorClient);
  const terms = { network: "mline:00" } as unknown as PaymentRequirements;
  const payload = { x402Version: 2, accepted: terms, payload: {} };
  for (let sent = 0; sent < 1100; sent++) await wrapper.settle(payload, terms);
  const waiting = owed.size;
  endFlood();
  await setImmediate();
  assert.deepEqual([waiting, owed.size], [1024, 0]);
});

test("a cancellation names its order and nothing else of the payer's, and outlasts a store that is down", async () => {
  const reasons = ["meterline_short", "meterline_busy", "meterline_cancelled"];
  const terms = { network: "mline:00" } as unknown as PaymentRequirements;
  const order = { call: "ab", seq: 1, unanswered: ["cd"] };
  const payload = { voucher: { total: "1", account: "\ud800" }, order: { ...order, limit: [[]], junk: "x" }, junk: 1 };
  // The wrapper's own timer keeps no program running.
  const alive = setTimeout(() => {}, 60_000);
  const last = await new Promise<PaymentPayload>((resolve) => {
    async function settle(sent: PaymentPayload) {
      if (reasons.length === 1) resolve(sent);
      return { errorReason: reasons.shift() };
    }
    void new Facilitator({ settle } as unknown as FacilitatorClient).settle(
      { x402Version: 2, accepted: terms, payload },
      terms,
    );
  });
  clearTimeout(alive);
  assert.deepEqual(last.payload, { voucher: { total: "1" }, order });
});
