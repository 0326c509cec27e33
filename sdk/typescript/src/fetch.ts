// A `fetch` that pays as it goes, for the official `openai` and `anthropic` clients or any API that takes Meterline.
//
// A call that cannot be paid becomes a 402 with an error in OpenAI's shape. Clients report that clearly, whereas they
// would take an exception for a network error, and retry. A stream that ends early gives an error event and then fails
// its next read, because some clients ignore the one and some the other.

import { setImmediate, setTimeout as sleep } from "node:timers/promises";

import { AnswerProgress } from "./answer.js";
import { withBacklog } from "./backlog.js";
import { type Buyer, Call } from "./call.js";
import { checkEnd } from "./framing.js";
import { withItems } from "./items.js";
import { rpcError, rpcRequest, StreamEnder } from "./mcp.js";
import { withMcpPayments } from "./mcp-fetch.js";
import { type Need, PaymentError } from "./messages.js";
import { OfferCache } from "./offers.js";
import { redirectOf } from "./redirects.js";
import { discard, type Fetch, PAYMENT_TIMEOUT_MS, refuseToPay, Sender } from "./sender.js";
import { errorEvent, StreamReader } from "./stream.js";
import { ReadAhead } from "./vercel.js";
import type { Wallet } from "./wallet.js";

/** How long the report that a call was left may keep its program from ending. */
const TIME_TO_LEAVE_MS = 2000;

/** Ends the call of a stream that its program has let go of. */
const droppedStreams = new FinalizationRegistry((close: () => unknown) => close());

/** For `new OpenAI({ fetch })` or `new Anthropic({ fetch })`. It pays from `wallet` for what `inner` fetches. */
export function payingFetch(wallet: Wallet, inner: Fetch = fetch): Fetch {
  const payer = { wallet, offers: new OfferCache(), inner: withMcpPayments(inner) };
  return withItems((input, init) => payFor(input, init, payer));
}

export async function payFor(
  input: Parameters<Fetch>[0],
  init: RequestInit | undefined,
  payer: Buyer & { inner: Fetch },
): Promise<Response> {
  const request = new Request(input, init);
  const url = new URL(request.url);
  const body = request.body && new Uint8Array(await request.arrayBuffer());
  const { method, headers, redirect } = request;
  // A Request's own signal follows the caller's only for as long as something holds the Request.
  const signal = init?.signal ?? (input instanceof Request ? input.signal : undefined);
  const options = { ...init, method, headers, body, signal, redirect };

  const call = new Call(payer, method, url, body ?? new Uint8Array(), headers.get("idempotency-key") ?? "");
  const sender = new Sender(payer.inner, url, () => options);
  // A payment does not take the caller's signal, so that `onPayment` is told how it ended. Nor does a report.
  const aside = (ms: number) =>
    new Sender(payer.inner, url, () => ({ ...init, headers, signal: AbortSignal.timeout(ms) }));
  function leave(): void {
    const report = call.leave();
    if (report)
      aside(TIME_TO_LEAVE_MS)
        .run(report)
        .then(discard, () => {});
  }
  const stopWatching = watch(call, (signal) => new Sender(payer.inner, url, () => ({ ...init, headers, signal })));
  let response: Response;
  try {
    response = await sender.run(call.start());
    const next = redirectOf(response, url, options);
    if (next) {
      call.close();
      discard(response);
      response = await payer.inner.call(undefined, next[0].href, next[1]);
      refuseToPay(response);
      return Object.defineProperty(response, "redirected", { value: true });
    }
  } catch (error) {
    call.close();
    if (signal?.aborted) leave();
    if (!(error instanceof PaymentError)) throw error;
    const message = rpcRequest(body);
    // That call was paid for, and the provider lost its answer. Clients try again after a 502.
    return Response.json(message ? rpcError(message, error) : error, {
      status: error.code === "meterline_closed" ? 502 : 402,
    });
  } finally {
    if (!call.isMeteredStream) stopWatching();
  }
  if (call.isPaidAnswer) return watchedResponse(response, call, sender, body, leave, signal);
  if (!call.isMeteredStream) return response;
  return meteredResponse(response, call, aside(PAYMENT_TIMEOUT_MS), new ReadAhead(headers), stopWatching, signal);
}

/** Watches for a hop that holds a stream back, until the result is called. It keeps no program from ending. */
function watch(call: Call, senderWith: (signal: AbortSignal) => Sender): () => void {
  if (call.timeToSilence() === undefined) return () => {};
  const over = new AbortController();
  async function run(): Promise<void> {
    for (let ms; (ms = call.timeToSilence()) !== undefined;) {
      await sleep(ms, undefined, { ref: false, signal: over.signal });
      discard(await senderWith(over.signal).run(call.payAhead()));
    }
  }
  run().catch(() => {});
  return () => over.abort();
}

/** A paid answer. If it breaks off it is fetched again, and if that fails its call is told. */
function watchedResponse(
  response: Response,
  call: Call,
  sender: Sender,
  asked: Uint8Array | null,
  leave: () => void,
  signal?: AbortSignal,
): Response {
  // No Response can be made with a higher status, and such an answer is credit anyway.
  if (!response.body || response.status > 599) return response;
  const progress = new AnswerProgress();
  let [current, source] = [response, response.body.getReader()];
  let failure: unknown;
  const hasEvents = response.headers.get("content-type")?.startsWith("text/event-stream");
  const [message, ender] = [hasEvents ? rpcRequest(asked) : undefined, new StreamEnder()];

  /** The next bytes, of which there is at least one, or undefined at the end. */
  async function read(): Promise<Uint8Array | undefined> {
    while (!progress.differs) {
      try {
        const chunk = await source.read();
        if (chunk.done) {
          checkEnd(current);
          break;
        }
        const part = progress.newPart(chunk.value);
        if (part.length > 0) return part;
      } catch (error) {
        failure = error;
        if (signal?.aborted || !progress.restart()) throw error;
        const copy = await sender.run(call.fetchAgain()).catch(() => signal?.throwIfAborted());
        if (!copy?.body) throw error;
        [current, source] = [copy, copy.body.getReader()];
      }
    }
    if (!progress.isLevel) throw failure;
    return undefined;
  }

  async function pull(controller: ReadableByteStreamController): Promise<void> {
    const part = await read().catch(async (error) => {
      call.noteUnanswered();
      end();
      const lost = new PaymentError("meterline_closed", "the answer broke off, and the provider did not repeat it");
      const event = message && !signal?.aborted && ender.lastEvent(message, lost);
      if (event) {
        controller.enqueue(new TextEncoder().encode(event));
        // A failure would overtake the event in the client's chain of streams.
        await setImmediate();
      }
      throw error;
    });
    if (part) call.noteBody(part);
    else end();
    if (part && message) ender.feed(part);
    // A stream of bytes takes over a chunk's buffer, which may hold other data too.
    if (part) return controller.enqueue(new Uint8Array(part));
    controller.close();
    controller.byobRequest?.respond(0);
  }

  function end(): void {
    signal?.removeEventListener("abort", leave);
    call.noteBody();
    call.noteEnd();
  }

  function cancel(reason: unknown): Promise<void> {
    leave();
    end();
    return source.cancel(reason);
  }
  if (rpcRequest(asked)) signal?.addEventListener("abort", leave);
  const body = new ReadableStream({ type: "bytes", pull, cancel });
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
  stopWatching: () => void,
  signal?: AbortSignal,
): Response {
  const source = (response.body ?? new Blob([]).stream()).getReader();
  const reader = new StreamReader(call);
  let payment: Promise<void> | undefined;

  async function pay(need: Need): Promise<void> {
    // The call remembers a failure, and the reader reports it after the output that was paid for.
    await payments.run(call.topUp(need)).then(discard, () => {});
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
      signal?.throwIfAborted();
      if (chunk.done) return reader.finish();
      call.noteBytes();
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
    signal?.removeEventListener("abort", close);
    stopWatching();
    call.close();
    await source.cancel().catch(() => {});
    if (!signal?.aborted) await payment;
  }

  async function* eventsOrError(): AsyncGenerator<string> {
    try {
      yield* withBacklog(events());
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
    call.noteReading(true);
    const next = await output.next();
    call.noteReading(false);
    if (next.done) controller.close();
    else controller.enqueue(encoder.encode(next.value));
  }
  // A stream that fails drops whatever it has queued. With no queue, the error event is read before the failure.
  const body = new ReadableStream({ pull, cancel: close }, { highWaterMark: 0 });
  call.handOver();
  droppedStreams.register(body, close);
  signal?.addEventListener("abort", close);
  if (signal?.aborted) void close();
  return new Response(body, response);
}
