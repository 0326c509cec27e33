// Makes the HTTP requests that a call's flows ask for.

import { setTimeout as sleep } from "node:timers/promises";

import { MAX_KEPT_BYTES } from "./answer.js";
import { watchEnd } from "./framing.js";
import { fields, PaymentError } from "./messages.js";
import { type Flow, Reply, type Send } from "./payment.js";

export type Fetch = typeof fetch;

/** The most that is read of a 402's body, which holds the price table. */
const MAX_OFFER_BYTES = 4 << 20;
/** A server may wait 25 s for a hub's failover. */
export const PAYMENT_TIMEOUT_MS = 30_000;
const ABOUT_THE_BODY = /^(content-|transfer-encoding|expect)/;
/** Node's codes for a failure to connect. */
const UNSENT = new Set<unknown>(["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"]);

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
    const [inner, options] = [this.inner, this.#optionsFor(send)];
    // A payment must be sent again before the gateway drops its answer. That answer's body may take any time.
    const silence = new AbortController();
    const timer = send.method && setTimeout(() => silence.abort(new Error("no reply came")), PAYMENT_TIMEOUT_MS);
    if (timer) options.signal = follow(silence, options.signal);
    try {
      const request = () => inner(send.path ? this.url.origin + send.path : this.url.href, options);
      const response = await (send.payment ? watchEnd(send.payment, request) : request());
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
      return [Response.error(), Reply.failed({ error, isUnsent, isTimeout: options.signal?.aborted })];
    } finally {
      clearTimeout(timer);
    }
  }

  #optionsFor({ method, payment }: Send): RequestInit {
    const options = method ? { ...this.options(), method, body: undefined } : this.options();
    const headers = new Headers(
      [...new Headers(options.headers)].filter(([name]) => !(method && ABOUT_THE_BODY.test(name))),
    );
    if (!payment) return { ...options, headers };
    headers.set("payment-signature", payment);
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

/** A controller's signal, which is also aborted with `signal`. */
function follow(controller: AbortController, signal?: AbortSignal | null): AbortSignal {
  if (signal?.aborted) return signal;
  signal?.addEventListener("abort", () => controller.abort(signal.reason), { once: true });
  return controller.signal;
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
