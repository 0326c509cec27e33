// Gets an order past a hung instance. This is "Silent requests" in docs/x402.md.

import { setTimeout as sleep } from "node:timers/promises";

import { decodeHeader, fields } from "./messages.js";
import { isUndecided, Reply, type Send } from "./payment.js";

/** The silence before a probe, and how long one may take. In a fault the pauses are half of it. */
const PROBE_AFTER_MS = 2000;
/** An upload at this rate is no silence. */
const BYTES_PER_S = 64 << 10;
const MAX_COPIES = 4;

type FetchHead = (send: Send, signal?: AbortSignal) => Promise<Response>;

/** Returns the first response that decides the order. `bytes` is the length of the caller's body. */
export async function watchSilence(send: Send, url: URL, bytes: number, fetchHead: FetchHead): Promise<Response> {
  const { accepted, payload } = decodeHeader(send.payment ?? "");
  if (fields(fields(accepted).extra).takesProbes !== true) return fetchHead(send);
  const { key, call } = fields(fields(payload).order);
  const probe = { path: `${url.pathname}?meterline-probe=${String(key)}.${String(call)}`, method: "GET" };
  const [pending, over] = [new Map<Promise<Response>, AbortController>(), new AbortController()];
  let copies = 0;

  async function ask(): Promise<string | null | undefined> {
    // A load balancer that takes turns could give every probe to one instance, and every copy to the other.
    if (copies % 2) return "repeat";
    const late = new AbortController();
    const timer = setTimeout(() => late.abort(), PROBE_AFTER_MS);
    const response = await fetchHead(probe, late.signal).catch(() => undefined);
    clearTimeout(timer);
    response?.body?.cancel().catch(() => {});
    return response?.headers.get("meterline-probe");
  }

  const decided = new Promise<Response>((resolve, reject) => {
    const giveUp = () => reject(new TypeError("the request has reached an instance that hangs"));

    async function start(isCopy: boolean): Promise<void> {
      const controller = new AbortController();
      const head = fetchHead({ ...send, isCopy }, controller.signal);
      pending.set(head, controller);
      const response = await head.catch(() => undefined);
      if (over.signal.aborted) return;
      pending.delete(head);
      const reply = response && new Reply(response.status, response.headers);
      if (!copies || (reply && !isUndecided(send, reply) && (reply.settlement || !isCopy))) {
        over.abort();
        return resolve(head);
      }
      controller.abort();
      if (pending.size === 0) giveUp();
    }

    async function watch(): Promise<void> {
      let pauseMs = PROBE_AFTER_MS + (send.method ? 0 : 1000 * Math.floor(bytes / BYTES_PER_S));
      for (;;) {
        await sleep(pauseMs, undefined, { signal: over.signal });
        const advice = await ask();
        if (over.signal.aborted) return;
        if (advice === "retry") return giveUp();
        if ((advice === "repeat" || (advice === "running" && send.method)) && copies < MAX_COPIES) {
          copies += 1;
          void start(true);
        }
        pauseMs = advice === "wait" ? PROBE_AFTER_MS : PROBE_AFTER_MS / 2;
      }
    }

    void start(false);
    watch().catch(() => {});
  });
  try {
    return await decided;
  } finally {
    over.abort();
    for (const controller of pending.values()) controller.abort();
  }
}
