// Gives a call the same id in every run of its program, so that a wallet needs no memory to retry it.

import { createHash } from "node:crypto";

const UUID_7 = /^"?(([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12})"?$/;
/** A key may come from a clock that is this far ahead. No server still knows a call whose key is a day old. */
const [AHEAD_MS, OLDEST_MS] = [60_000, 86_400_000];
const SEQS_PER_MS = 16;

export class CallName {
  private constructor(
    readonly unixMs: number,
    readonly digest: string,
  ) {}

  /** An id begins with its time, so only a key that has one will do. */
  static parse(idempotencyKey: string, method: string, url: string, body: Uint8Array): CallName | undefined {
    const [, key, high, low] = UUID_7.exec(idempotencyKey.toLowerCase()) ?? [];
    if (!key) return;
    const madeMs = parseInt(`${high}${low}`, 16);
    const [age, hash] = [Date.now() - madeMs, createHash("sha256").update(`${key} ${method} ${url}\n`).update(body)];
    return -AHEAD_MS < age && age < OLDEST_MS ? new CallName(madeMs, hash.digest("hex")) : undefined;
  }

  /** A call that has failed for good must not keep the same request from being made again. */
  id(failures: number): string {
    const hash = createHash("sha256").update(`${this.digest} ${failures}`);
    return this.unixMs.toString(16).padStart(12, "0") + hash.digest("hex").slice(0, 20);
  }

  /** It is above any that an earlier try has used. */
  seq(): number {
    return Math.max(0, Date.now() - this.unixMs + AHEAD_MS) * SEQS_PER_MS;
  }
}
