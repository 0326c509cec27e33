// Asks a provider for the signer's balance, or for its unused credit. This is "Refunds and balances" in docs/x402.md.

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
  type Terms,
  whole,
} from "./messages.js";
import type { Site } from "./pair.js";
import { newCallId, type Signer } from "./voucher.js";

const REFUND_SEQ = 2 ** 32 - 1;
export const BALANCE_SEQ = 2 ** 32 - 2;
export const QUERY = "?meterline-refund";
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

/** What one provider has said to `Wallet.balance`. */
export interface Balance {
  /** What is left of the deposit. Payments to other providers count once they are in a root. */
  readonly available: bigint;
  /** The credit at this provider. */
  readonly credit: bigint;
}

interface Inquiry {
  readonly send: typeof fetch;
  readonly signer: Signer;
  readonly fits: (terms: Terms) => boolean;
  readonly origin: string;
  readonly site: Site;
  /** Whether to ask again about the account to which this one has moved. */
  readonly follows?: boolean;
}

export async function requestRefund(inquiry: Omit<Inquiry, "fits"> & { pair: string }): Promise<Refund> {
  const [origin, provider] = [inquiry.origin, Number(inquiry.pair.split(" ")[1])];
  try {
    const extra = await inquire({ ...inquiry, fits: (terms) => terms.pair === inquiry.pair }, REFUND_SEQ);
    const pending = whole(fields(extra.refund).pending);
    if (pending === undefined) throw new PaymentError("bad_response", `${origin} gave no word on the refund`);
    return { origin, provider, pending };
  } catch (error) {
    return { origin, provider, pending: 0n, error: error as PaymentError };
  }
}

export async function readBalance(inquiry: Inquiry): Promise<Balance> {
  const extra = await inquire({ ...inquiry, follows: true }, BALANCE_SEQ);
  const available = whole(extra.available);
  if (available !== undefined) return { available, credit: whole(extra.credit) ?? 0n };
  throw new PaymentError("meterline_busy", `${inquiry.origin} cannot tell what is left of the deposit just now`);
}

async function inquire(inquiry: Inquiry, seq: number): Promise<Json> {
  let error;
  for (const pause of PAUSES_MS) {
    await sleep(pause);
    try {
      return await ask(inquiry, seq);
    } catch (failure) {
      const message = `${inquiry.origin} could not be asked: ${String(failure)}`;
      error = failure instanceof PaymentError ? failure : new PaymentError("unreachable", message);
    }
    if (!MAY_PASS.includes(error.code)) break;
  }
  throw error;
}

async function ask({ send, signer, fits, origin, site, follows }: Inquiry, seq: number): Promise<Json> {
  async function exchange(wanted: string, headers: Record<string, string>): Promise<Json> {
    // A service would run the request if the route had become free, so it is never a DELETE or a PUT.
    const [method, signal] = [site.method === "POST" ? "POST" : "GET", AbortSignal.timeout(TIMEOUT_MS)];
    const response = await send(`${origin}${site.path}${QUERY}`, {
      method,
      headers,
      signal,
      redirect: "manual",
    });
    await response.body?.cancel();
    if (response.headers.has(wanted)) return decodeHeader(response.headers.get(wanted));
    const code = response.status >= 500 ? "unreachable" : "bad_response";
    throw new PaymentError(code, `${origin} answered an inquiry with ${response.status}`);
  }

  // Nothing is bought on these terms, so their price may be 0.
  const termsOf = (offer: Json) => parseTerms({ ...offer, amount: "1" });
  const offers = items((await exchange("payment-required", {})).accepts).map((it) => [it, termsOf(it)] as const);
  const [accepted, terms] = offers.find(([, terms]) => terms && fits(terms)) ?? [];
  if (!terms) throw new PaymentError("unsupported_terms", `${origin} sells on another ledger, or for another provider`);
  const order = { call: newCallId(Date.now() + site.skewMs), seq, unanswered: site.listUnanswered(Infinity) };
  const payload = signer.order(terms.ledger, terms.provider, 0n, origin, 0n, order);
  const payment = encodeHeader({ x402Version: 2, accepted, payload });
  const said = await exchange("payment-response", { "payment-signature": payment });
  const settlement = parseSettlement(said);
  if (!settlement?.error) throw new PaymentError("bad_response", `${origin} did not answer the inquiry`);
  if (settlement.nowMs) site.skewMs = settlement.nowMs - Date.now();
  if (settlement.error.code !== "meterline_inquiry") throw settlement.error;
  const moved = follows ? signer.afterMoves(terms.ledger, settlement.moves) : signer;
  return moved === signer ? fields(said.extra) : ask({ send, signer: moved, fits, origin, site }, seq);
}
