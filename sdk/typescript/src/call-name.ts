// Gives a call the same id in every run of its program, so that a wallet needs no memory to retry it.

import { createHash } from "node:crypto";

const UUID_7 = /^([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/;
/** A server starts an id that is this far ahead of its clock. */
const AHEAD_MS = 60_000;
/** Any id up to the present may have expired. So a name has one for each span by which an id may be ahead. */
const SPAN_MS = AHEAD_MS;
/** A key with no time passes all the expired ids at each try, so it has fewer. A server takes at least two of them. */
const TIMELESS_SPAN_MS = 300_000;
/** No server is taken to have the answer to an id that is this old. */
const OLDEST_MS = 2_400_000;
const SEQS_PER_MS = 16;

/** One of a name's ids. Every wallet tries them in the same order, so it meets a used one before it starts one. */
export class CallName {
  private constructor(
    readonly unixMs: number,
    readonly digest: string,
    readonly spanMs: number,
    readonly failures = 0,
  ) {}

  /** An id begins with its time. A key that has none counts as made in 1970. */
  static parse(idempotencyKey: string, method: string, url: string, body: Uint8Array): CallName | undefined {
    const text = idempotencyKey.replaceAll(/^"+|"+$/g, "");
    if (!text) return;
    const [timed, high, low] = UUID_7.exec(text.toLowerCase()) ?? [];
    const [key, madeMs, spanMs] = timed ? [timed, parseInt(`${high}${low}`, 16), SPAN_MS] : [text, 0, TIMELESS_SPAN_MS];
    const age = Date.now() - madeMs;
    const hash = createHash("sha256").update(`${key} ${method} ${url}\n`).update(withoutBoundary(body));
    const spans = Math.floor(Math.max(0, age - OLDEST_MS) / spanMs);
    return new CallName(madeMs + spans * spanMs, hash.digest("hex"), spanMs);
  }

  /** A server keeps the record of this failure if an order lists it, so that a later run can pass it. */
  previousId(): string | undefined {
    return this.failures ? new CallName(this.unixMs, this.digest, this.spanMs, this.failures - 1).id() : undefined;
  }

  afterFailure(): CallName {
    return new CallName(this.unixMs, this.digest, this.spanMs, this.failures + 1);
  }

  afterExpiry(nowMs: number): CallName | undefined {
    const later = new CallName(this.unixMs + this.spanMs, this.digest, this.spanMs);
    return later.unixMs <= Math.max(Date.now() + AHEAD_MS, Math.min(nowMs, Date.now() + OLDEST_MS)) ? later : undefined;
  }

  id(): string {
    const hash = createHash("sha256").update(`${this.digest} ${this.failures}`);
    return this.unixMs.toString(16).padStart(12, "0") + hash.digest("hex").slice(0, 20);
  }

  /** It is above any that another try has used so far with this id. */
  seq(): number {
    return Math.min(Math.max(0, Date.now() - this.unixMs + OLDEST_MS) * SEQS_PER_MS, 2 ** 31);
  }
}

/** An HTTP client draws a new boundary each time that it sends a form. */
function withoutBoundary(body: Uint8Array): Uint8Array {
  const bytes = Buffer.from(body.buffer, body.byteOffset, body.length);
  const boundary = /^(--[ -~]{1,70})\r\n/.exec(bytes.toString("latin1", 0, 74))?.[1];
  if (!boundary || !bytes.includes(`${boundary}--`)) return body;
  const parts = [];
  let from = 0;
  for (let at; (at = bytes.indexOf(boundary, from)) >= 0; from = at + boundary.length) {
    parts.push(bytes.subarray(from, at + "--".length));
  }
  return Buffer.concat([...parts, bytes.subarray(from)]);
}
