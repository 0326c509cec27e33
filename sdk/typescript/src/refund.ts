// Asks a provider for the signer's unused credit. This is "Refunds" in docs/x402.md.

import { setTimeout as sleep } from "node:timers/promises";

import {
  decodeHeader,
  encodeHeader,
  fields,
  items,
  type Json,
  parseSettlement,
  parseTerms,
  PaymentError,
  whole,
} from "./messages.js";
import type { Site } from "./pair.js";
import { newCallId, type Signer } from "./voucher.js";

const REFUND_SEQ = 2 ** 32 - 1;
const TIMEOUT_MS = 10_000;
/** The pause before each try. */
const PAUSES_MS = [0, 250, 500];
const MAY_PASS = ["unreachable", "meterline_busy", "meterline_expired", "settlement_pending"];

/** What one provider has said to `Wallet.close`. */
export interface Refund {
  readonly origin: string;
  readonly provider: number;
  /** What it is about to pay the account's owner, less the ledger's fee. */
  readonly pending: bigint;
  /** Why it could not be asked, or has refused. The credit then stays. */
  readonly error?: PaymentError;
}

interface Request {
  readonly send: typeof fetch;
  readonly signer: Signer;
  readonly pair: string;
  readonly origin: string;
  readonly site: Site;
}

export async function requestRefund(request: Request): Promise<Refund> {
  const [origin, provider] = [request.origin, Number(request.pair.split(" ")[1])];
  let error;
  for (const pause of PAUSES_MS) {
    await sleep(pause);
    try {
      return { origin, provider, pending: await ask(request) };
    } catch (failure) {
      const message = `${origin} could not be asked for a refund: ${String(failure)}`;
      error = failure instanceof PaymentError ? failure : new PaymentError("unreachable", message);
    }
    if (!MAY_PASS.includes(error.code)) break;
  }
  return { origin, provider, pending: 0n, error };
}

async function ask({ send, signer, pair, origin, site }: Request): Promise<bigint> {
  async function exchange(wanted: string, headers: Record<string, string>): Promise<Json> {
    // A service would run the request if the route had become free, so it is never a DELETE or a PUT.
    const [method, signal] = [site.method === "POST" ? "POST" : "GET", AbortSignal.timeout(TIMEOUT_MS)];
    const response = await send(`${origin}${site.path}?meterline-refund`, {
      method,
      headers,
      signal,
      redirect: "manual",
    });
    await response.body?.cancel();
    if (response.headers.has(wanted)) return decodeHeader(response.headers.get(wanted));
    const code = response.status >= 500 ? "unreachable" : "bad_response";
    throw new PaymentError(code, `${origin} answered a request for a refund with ${response.status}`);
  }

  // Nothing is bought on these terms, so their price may be 0.
  const termsOf = (offer?: Json) => parseTerms({ ...offer, amount: "1" });
  const accepted = items((await exchange("payment-required", {})).accepts).find((it) => termsOf(it)?.pair === pair);
  const terms = termsOf(accepted);
  if (!terms) throw new PaymentError("unsupported_terms", `${origin} no longer sells for the same provider`);
  const order = { call: newCallId(Date.now() + site.skewMs), seq: REFUND_SEQ, unanswered: site.listUnanswered() };
  const payload = signer.order(terms.ledger, terms.provider, 0n, origin, 0n, order);
  const payment = encodeHeader({ x402Version: 2, accepted, payload });
  const said = await exchange("payment-response", { "payment-signature": payment });
  const settlement = parseSettlement(said);
  if (!settlement?.error) throw new PaymentError("bad_response", `${origin} did not answer the request for a refund`);
  if (settlement.nowMs) site.skewMs = settlement.nowMs - Date.now();
  if (settlement.error.code !== "meterline_inquiry") throw settlement.error;
  const pending = whole(fields(fields(said.extra).refund).pending);
  if (pending === undefined) throw new PaymentError("no_refunds", `${origin} does not pay credit back`);
  return pending;
}
