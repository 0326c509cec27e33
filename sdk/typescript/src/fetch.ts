// A `fetch` that pays as it goes, for the official `openai` and `anthropic` clients or any API that takes Meterline.
//
// A call that cannot be paid becomes a 402 with an error in OpenAI's shape. Clients report that clearly, whereas they
// would take an exception for a network error, and retry. A stream that ends early gives an error event and then fails
// its next read, because some clients ignore the one and some the other.

import { setImmediate, setTimeout as sleep } from "node:timers/promises";

import { Call, namesTerms, type Payer, type Reply, type Send } from "./call.js";
import { withItems } from "./items.js";
import { type Need, PaymentError } from "./messages.js";
import { OfferCache } from "./offers.js";
import { errorEvent, StreamReader } from "./stream.js";
import { ReadAhead } from "./vercel.js";
import type { Wallet } from "./wallet.js";

export type Fetch = typeof fetch;

/** The most that is read of a 402's body, which holds the price table. */
const MAX_OFFER_BYTES = 4 << 20;
/** A server may wait 25 s for a hub's failover. */
const PAYMENT_TIMEOUT_MS = 30_000;

/** For `new OpenAI({ fetch })` or `new Anthropic({ fetch })`. It pays from `wallet` for what `inner` fetches. */
export function payingFetch(wallet: Wallet, inner: Fetch = fetch): Fetch {
  const offers = new OfferCache();
  return withItems((input, init) => payFor(input, init, { wallet, offers, inner }));
}

export async function payFor(
  input: Parameters<Fetch>[0],
  init: RequestInit | undefined,
  payer: Payer & { inner: Fetch },
): Promise<Response> {
  const request = new Request(input, init);
  const url = new URL(request.url);
  const body = request.body && new Uint8Array(await request.arrayBuffer());
  const { method, headers, redirect } = request;
  // A Request's own signal follows the caller's only for as long as something holds the Request.
  const signal = init?.signal ?? (input instanceof Request ? input.signal : undefined);
  const options = { ...init, method, headers, body, signal, redirect };

  const call = new Call(payer, method, url, body ?? new Uint8Array());
  const sender = new Sender(payer.inner, url, () => options);
  try {
    await call.start(sender.exchange);
  } catch (error) {
    await sender.discard();
    if (!(error instanceof PaymentError)) throw error;
    return Response.json(error, { status: 402 });
  }
  if (call.isPaidAnswer) return watchedResponse(sender.response!, call);
  if (!call.isMeteredStream) return sender.response!;

  // A payment does not take the caller's signal. Cut off, it would leave a gap for the pair's other calls to wait at.
  const payments = new Sender(payer.inner, url, () => ({ ...init, signal: AbortSignal.timeout(PAYMENT_TIMEOUT_MS) }));
  return meteredResponse(sender.response!, call, payments, new ReadAhead(headers), signal);
}

/** Makes a call's requests one after another, and keeps the last response. */
class Sender {
  response?: Response;

  constructor(
    private readonly inner: Fetch,
    private readonly url: URL,
    private readonly options: () => RequestInit,
  ) {}

  readonly exchange = async (send: Send): Promise<Reply> => {
    await this.discard();
    const options = this.#optionsFor(send);
    if (send.backoffMs) await sleep(send.backoffMs, undefined, { signal: options.signal ?? undefined });
    // A payment must be sent again before the gateway drops its answer. That answer's body may take any time.
    const silence = new AbortController();
    const timer = send.method && setTimeout(() => silence.abort(new Error("no reply came")), PAYMENT_TIMEOUT_MS);
    if (timer) options.signal = follow(silence, options.signal);
    try {
      const response = await this.inner.call(
        undefined,
        send.path ? this.url.origin + send.path : this.url.href,
        options,
      );
      const { status, headers } = response;
      this.response = response;
      if (!namesTerms(response)) return { status, headers };
      // The payment would go to the site that redirected us, and not to the one that asks for it.
      if (response.redirected) {
        throw new PaymentError("redirected", `the call was redirected to ${response.url}, which asks for payment`);
      }
      return { status, headers, body: await readOffer(response) };
    } catch (error) {
      return { status: 0, headers: new Headers(), error };
    } finally {
      clearTimeout(timer);
    }
  };

  async discard(): Promise<void> {
    await this.response?.body?.cancel().catch(() => {});
    this.response = undefined;
  }

  #optionsFor({ method, payment }: Send): RequestInit {
    const options = method ? { ...this.options(), method, headers: undefined, body: undefined } : this.options();
    const headers = new Headers(options.headers);
    if (!payment) return { ...options, headers };
    headers.set("payment-signature", payment);
    // After `Connection: close`, Node takes an answer that breaks off for a whole one.
    headers.delete("connection");
    // The binding names this origin, so a redirect could only hand the voucher to a stranger.
    return { ...options, headers, redirect: "manual" };
  }
}

/** A controller's signal, which is also aborted with `signal`. */
function follow(controller: AbortController, signal?: AbortSignal | null): AbortSignal {
  if (signal?.aborted) return signal;
  signal?.addEventListener("abort", () => controller.abort(signal.reason), { once: true });
  return controller.signal;
}

async function readOffer(response: Response): Promise<string> {
  const chunks = [];
  let length = 0;
  for await (const chunk of response.body ?? []) {
    chunks.push(chunk);
    length += chunk.length;
    if (length > MAX_OFFER_BYTES) break;
  }
  return Buffer.concat(chunks).toString();
}

/** A paid answer whose body tells its call if it breaks off. */
function watchedResponse(response: Response, call: Call): Response {
  // No Response can be made with a higher status, and such an answer is credit anyway.
  if (!response.body || response.status > 599) return response;
  const source = response.body.getReader();
  async function pull(controller: ReadableByteStreamController): Promise<void> {
    const chunk = await source.read().catch((error) => {
      call.noteUnanswered();
      throw error;
    });
    if (chunk.done) {
      controller.close();
      return controller.byobRequest?.respond(0);
    }
    // A stream of bytes takes no empty chunk. It takes over a chunk's buffer, which may hold other data too.
    return chunk.value.length > 0 ? controller.enqueue(new Uint8Array(chunk.value)) : pull(controller);
  }
  const body = new ReadableStream({ type: "bytes", pull, cancel: (reason) => source.cancel(reason) });
  return withSource(new Response(body, response), response);
}

/** Gives a response, and its clones, the fields that only `fetch` can set. */
function withSource(response: Response, { url, type }: Response): Response {
  const clone = () => withSource(Response.prototype.clone.call(response), response);
  return Object.defineProperties(response, { url: { value: url }, type: { value: type }, clone: { value: clone } });
}

/** The model's stream without the gateway's notes. It pays on the side, so that reading goes on meanwhile. */
function meteredResponse(
  response: Response,
  call: Call,
  payments: Sender,
  readAhead: ReadAhead,
  signal?: AbortSignal,
): Response {
  const source = (response.body ?? new Blob([]).stream()).getReader();
  const reader = new StreamReader(call);
  let payment: Promise<void> | undefined;

  async function pay(need: Need): Promise<void> {
    // The call remembers a failure, and the reader reports it after the output that was paid for.
    await call.topUp(payments.exchange, need).catch(() => {});
    await payments.discard();
  }

  async function* events(): AsyncGenerator<string> {
    const decoder = new TextDecoder();
    for (;;) {
      let chunk;
      try {
        chunk = await source.read();
      } catch (error) {
        if (signal?.aborted) throw error;
        return reader.finish(`${error}`);
      }
      if (chunk.done) return reader.finish();
      for (const event of reader.feed(decoder.decode(chunk.value, { stream: true }))) {
        if (typeof event === "string") {
          readAhead.note(event);
          yield event;
          continue;
        }
        // One payment at a time, so that a provider cannot fill our memory with needs.
        await payment;
        payment = pay(event);
      }
    }
  }

  async function close(): Promise<void> {
    call.isClosed = true;
    await source.cancel().catch(() => {});
    await payment;
  }

  async function* eventsOrError(): AsyncGenerator<string> {
    try {
      yield* events();
    } catch (error) {
      await close();
      if (error instanceof PaymentError) yield* [...readAhead.end(), errorEvent(error)];
      // A failure would overtake the events that are still in the client's chain of streams.
      await setImmediate();
      throw error;
    }
    await close();
  }

  const output = eventsOrError();
  const encoder = new TextEncoder();
  async function pull(controller: ReadableStreamDefaultController<Uint8Array>): Promise<void> {
    const next = await output.next();
    if (next.done) controller.close();
    else controller.enqueue(encoder.encode(next.value));
  }
  // A stream that fails drops whatever it has queued. With no queue, the error event is read before the failure.
  return new Response(new ReadableStream({ pull, cancel: close }, { highWaterMark: 0 }), response);
}
