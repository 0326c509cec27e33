// A `fetch`, for the official `openai` client or any paid API, that pays as it goes.
//
// A payment that cannot be made becomes a 402, or a stream's last event, with an error in OpenAI's
// shape. Clients report those clearly, where they would take an exception for a network error, and retry.

import { setTimeout as sleep } from "node:timers/promises";

import { PaymentError, type Terms } from "./messages.js";
import { Meter, type Need } from "./meter.js";
import { Purchase } from "./purchase.js";
import type { Wallet } from "./wallet.js";

type Fetch = typeof fetch;

const MAX_ROUTES = 1024;
/** A server may wait 25 s for a hub's failover. */
const PAYMENT_TIMEOUT_MS = 30_000;

/** For `new OpenAI({ fetch })`. It pays from `wallet` for what `inner` fetches. */
export function payingFetch(wallet: Wallet, inner: Fetch = fetch): Fetch {
  // The terms of recently paid routes, which save their next calls the 402.
  const routes = new Map<string, Terms>();

  return async (input, init) => {
    const request = new Request(input, init);
    const { origin, pathname } = new URL(request.url);
    const route = `${request.method} ${origin}${pathname}`;
    const body = request.body && (await request.arrayBuffer());
    const { method, headers, redirect } = request;
    // A Request's own signal follows the caller's only for as long as something holds the Request.
    const signal = init?.signal ?? (input instanceof Request ? input.signal : undefined);
    const purchase = new Purchase(wallet, origin, routes.get(route));
    try {
      const response = await buy(inner, purchase, request.url, { ...init, method, headers, body, signal, redirect });
      const { terms } = purchase;
      routes.delete(route);
      if (terms) routes.set(route, terms);
      if (routes.size > MAX_ROUTES) routes.delete(routes.keys().next().value!);
      const streams = response.headers.get("content-type")?.startsWith("text/event-stream");
      return terms?.tokensPerUnit && streams ? metered(inner, new Meter(wallet, origin, terms), response) : response;
    } catch (error) {
      if (!(error instanceof PaymentError)) throw error;
      routes.delete(route);
      return Response.json(error, { status: 402 });
    } finally {
      purchase.close();
    }
  };
}

async function buy(inner: Fetch, purchase: Purchase, url: string, init: RequestInit): Promise<Response> {
  for (;;) {
    const [headers, payment] = [new Headers(init.headers), purchase.header()];
    if (payment) headers.set("PAYMENT-SIGNATURE", payment);
    // Whoever holds a payment can spend it, so it must not be redirected to a stranger.
    const response = await inner(url, { ...init, headers, redirect: payment ? "manual" : init.redirect });
    let pauseMs;
    try {
      pauseMs = purchase.hear(response);
    } catch (error) {
      await response.body?.cancel();
      throw error;
    }
    if (pauseMs === undefined) return response;
    await response.body?.cancel();
    if (pauseMs) await sleep(pauseMs, undefined, { signal: init.signal ?? undefined });
  }
}

/** Pays on the side, so that reading goes on meanwhile. */
function metered(inner: Fetch, meter: Meter, response: Response): Response {
  let paying: Promise<unknown> = Promise.resolve();
  const events = new TransformStream<string, string>({
    transform(chunk, reader) {
      for (const event of meter.feed(chunk)) {
        if (typeof event === "string") reader.enqueue(event);
        else paying = paying.then(() => meet(inner, meter, event));
      }
    },
    async flush(reader) {
      reader.enqueue(meter.rest);
      await paying;
    },
  });
  const body = response.body?.pipeThrough(new TextDecoderStream()).pipeThrough(events);
  return new Response(body?.pipeThrough(new TextEncoderStream()), response);
}

async function meet(inner: Fetch, meter: Meter, need: Need): Promise<void> {
  try {
    await pay(inner, meter.purchase(need), need);
  } catch (error) {
    meter.failure = error instanceof PaymentError ? error : unreachable(error);
    // If this is lost too, the gate ends the stream when its patience runs out.
    await inner(need.url, about("DELETE")).catch(() => {});
  }
}

async function pay(inner: Fetch, purchase: Purchase, need: Need): Promise<void> {
  try {
    for (;;) {
      try {
        const response = await buy(inner, purchase, need.url, about("POST"));
        await response.body?.cancel();
        if (purchase.terms) return;
        throw new PaymentError("bad_stream", `a payment got status ${response.status}, and no settlement`);
      } catch (error) {
        if (error instanceof PaymentError) throw error;
        await sleep(purchase.again(unreachable(error)));
      }
    }
  } finally {
    purchase.close();
  }
}

function about(method: string): RequestInit {
  return { method, signal: AbortSignal.timeout(PAYMENT_TIMEOUT_MS) };
}

function unreachable(error: unknown): PaymentError {
  return new PaymentError("unreachable", `a payment could not be delivered: ${error}`);
}
