// Goes beneath the paying `fetch`, and makes an `@x402/mcp` server look like one that charges over HTTP.

import { asHeaders, firstMessage, rpcRequest, withPayment } from "./mcp.js";
import { decodeHeader, items, type Json, parseJson, parseTerms } from "./messages.js";
import { MAX_ROUTES } from "./offers.js";
import type { Fetch } from "./sender.js";

/** The most that is read of an answer before it is passed on. */
const MAX_PEEKED_BYTES = 256 << 10;

export function withMcpPayments(inner: Fetch): Fetch {
  /** The URLs that have named their terms inside a message. */
  const inBand = new Set<unknown>();
  return async (url, init) => {
    const call = rpcRequest(init?.body);
    if (call?.method !== "tools/call") return inner(url, init);
    const sent = new Headers(init?.headers);
    const payment = inBand.has(url) && sent.get("payment-signature");
    for (const stale of ["payment-signature", "content-length"]) sent.delete(stale);
    const response = await inner(url, payment ? { ...init, headers: sent, body: withPayment(call, payment) } : init);
    if (response.headers.has("payment-required")) inBand.delete(url);
    if (response.status !== 200 || response.redirected || response.headers.has("payment-response")) return response;

    const added = asHeaders(await peek(response.clone()), Boolean(payment));
    // Terms of other networks alone are left for the client, which may have another way to pay.
    const namesTerms = items(decodeHeader(added["payment-required"] ?? "").accepts).some(parseTerms);
    if (namesTerms) {
      if (inBand.size >= MAX_ROUTES) inBand.clear();
      inBand.add(url);
    } else if (!added["payment-response"]) {
      return response;
    }
    const headers = [...response.headers, ...Object.entries(added)];
    // The pipe locks the body, which Node would otherwise cancel once its response has been collected.
    return new Response(response.body?.pipeThrough(new TransformStream()), { status: namesTerms ? 402 : 200, headers });
  };
}

async function peek({ headers, body }: Response): Promise<Json | undefined> {
  const hasEvents = headers.get("content-type")?.startsWith("text/event-stream");
  const decoder = new TextDecoder();
  let start = "";
  try {
    for await (const chunk of body?.values({ preventCancel: true }) ?? []) {
      start += decoder.decode(chunk, { stream: true });
      const message = hasEvents ? firstMessage(start) : undefined;
      if (message || start.length > MAX_PEEKED_BYTES) return message;
    }
    return hasEvents ? undefined : parseJson(start);
  } finally {
    // A clone's cancellation resolves only once the original has ended too.
    body?.cancel().catch(() => {});
  }
}
