// Makes the HTTP requests that a call's flows ask for.

import { setTimeout as sleep } from "node:timers/promises";

import { MAX_KEPT_BYTES } from "./answer.js";
import { watchEnd } from "./framing.js";
import { fields, PaymentError } from "./messages.js";
import { type Flow, Reply, type Send } from "./payment.js";
import { watchSilence } from "./silence.js";

export type Fetch = typeof fetch;

/** The most that is read of a 402's body, which holds the price table. */
const MAX_OFFER_BYTES = 4 << 20;
/** A server may wait 25 s for a hub's failover. */
export const PAYMENT_TIMEOUT_MS = 30_000;
const ABOUT_THE_BODY = /^(content-|transfer-encoding|expect)/;
/** Node's codes for a failure to connect. */
const UNSENT = new Set<unknown>(["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"]);

/** Node holds joined signals weakly, so these are kept for as long as their body is. */
const signalsOf = new WeakMap<object, unknown>();

export class Sender {
  constructor(
    private readonly inner: Fetch,
    private readonly url: URL,
    private readonly options: () => RequestInit,
  ) {}

  /** Returns the last response. */
  async run(flow: Flow<unknown>): Promise<Response> {
    let [response, reply] = [Response.error(), new Reply()];
    try {
      for (let step = await flow.next(); !step.done; step = await flow.next(reply)) {
        discard(response);
        if (typeof step.value === "number") await this.#pause(step.value);
        else [response, reply] = await this.#exchange(step.value);
      }
      return response;
    } catch (error) {
      discard(response);
      await flow.return(undefined);
      throw error;
    }
  }

  async #pause(ms: number): Promise<void> {
    const signal = this.options().signal ?? undefined;
    await sleep(ms, undefined, { signal }).catch(() => signal?.throwIfAborted());
  }

  async #exchange(send: Send): Promise<[Response, Reply]> {
    const [inner, { signal, body }] = [this.inner, this.options()];
    // A payment must be sent again before the gateway drops its answer. That answer's body may take any time.
    const silence = new AbortController();
    const timer = send.method && setTimeout(() => silence.abort(new Error("no reply came")), PAYMENT_TIMEOUT_MS);

    const fetchHead = async (it: Send, left?: AbortSignal) => {
      const signals = [signal, timer ? silence.signal : undefined, left].filter((one) => one != null);
      const options = { ...this.#optionsFor(it), signal: signals.length > 1 ? AbortSignal.any(signals) : signals[0] };
      const request = () => inner(it.path ? this.url.origin + it.path : this.url.href, options);
      const response = await (it.payment ? watchEnd(it.payment, request) : request());
      signalsOf.set(response.body ?? response, [options.signal, ...signals]);
      return response;
    };

    try {
      const response = await watchSilence(send, this.url, body instanceof Uint8Array ? body.length : 0, fetchHead);
      clearTimeout(timer);
      const { status, headers } = response;
      const reply = new Reply(status, headers);
      if (response.redirected) refuseToPay(response);
      if (reply.namesTerms) return [response, new Reply(status, headers, await read(response, MAX_OFFER_BYTES))];
      // An answer of unknown length may be a feed, so it is passed on as it comes.
      const isKept = reply.settlement && Number(headers.get("content-length") ?? Infinity) <= MAX_KEPT_BYTES;
      if (isKept) await read(response.clone(), MAX_KEPT_BYTES);
      return [response, reply];
    } catch (error) {
      const isUnsent = UNSENT.has(fields(fields(error).cause).code);
      const isTimeout = signal?.aborted || silence.signal.aborted;
      return [Response.error(), Reply.failed({ error: signal?.aborted ? signal.reason : error, isUnsent, isTimeout })];
    } finally {
      clearTimeout(timer);
    }
  }

  #optionsFor({ method, payment, isCopy, isStream }: Send): RequestInit {
    const options = method ? { ...this.options(), method, body: undefined } : this.options();
    const headers = new Headers(
      [...new Headers(options.headers)].filter(([name]) => !(method && ABOUT_THE_BODY.test(name))),
    );
    if (!payment) return { ...options, headers };
    headers.set("payment-signature", payment);
    if (isCopy) headers.set("meterline-copy", "1");
    if (isStream) headers.set("accept-encoding", "identity");
    // After `Connection: close`, Node takes an answer that breaks off for a whole one.
    headers.delete("connection");
    // The order names this origin, so a redirect could only hand the voucher to a stranger.
    return { ...options, headers, redirect: "manual" };
  }
}

/** Throws if the end of a redirect asks for payment. That would go to the site that redirected us. */
export function refuseToPay(response: Response): void {
  if (!new Reply(response.status, response.headers).namesTerms) return;
  discard(response);
  throw new PaymentError("redirected", `the call was redirected to ${response.url}, which asks for payment`);
}

export function discard(response: Response): void {
  response.body?.cancel().catch(() => {});
}

async function read(response: Response, maxBytes: number): Promise<string> {
  const chunks = [];
  let length = 0;
  for await (const chunk of response.body?.values({ preventCancel: true }) ?? []) {
    chunks.push(chunk);
    length += chunk.length;
    if (length > maxBytes) break;
  }
  discard(response);
  return Buffer.concat(chunks).toString();
}
