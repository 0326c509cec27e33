// What a provider says, as specified in docs/x402.md. None of it is trusted to be well formed.

export const SCHEME = "batch-settlement";
export const ASSET = "meterline";
export const DECIMALS = 6;

export type Json = Record<string, unknown>;

/** Refusals that a newly signed voucher can cure. */
export const SIGN_AGAIN = ["replay", "superseded", "underpaid", "early", "short"].map((name) => `meterline_${name}`);
/** Answers that decided nothing. */
export const SEND_AGAIN = ["settlement_pending", "meterline_busy"];

/** A payment was not made. `code` is an `errorReason` of the binding, or one of docs/agents.md. */
export class PaymentError extends Error {
  override readonly name = "PaymentError";

  constructor(
    readonly code: string,
    readonly detail: string,
  ) {
    super(`${code}: ${detail}`);
  }

  /** In OpenAI's shape, which its clients raise as their own errors. */
  toJSON(): Json {
    return { error: { type: "payment_error", code: this.code, message: this.detail } };
  }
}

/** One way to pay that a provider offers. */
export interface Terms {
  readonly network: string;
  readonly ledger: Uint8Array;
  readonly provider: number;
  readonly price: bigint;
  /** Set if the price is of this many tokens of a stream, rather than of a request. */
  readonly tokensPerUnit?: bigint;
  /** The requirements as they came, which a payment must repeat. */
  readonly accepted: Json;
}

/** Undefined unless this is a well-formed offer of Meterline's. */
export function parseTerms(offer: Json): Terms | undefined {
  const [network, provider, price] = [text(offer.network), whole(offer.payTo), whole(offer.amount)];
  if (offer.scheme !== SCHEME || offer.asset !== ASSET || !/^meterline:[0-9a-f]{16}$/.test(network)) return;
  if (provider === undefined || provider >= 2n ** 32n || !price) return;
  const ledger = Buffer.from(network.slice(-16), "hex");
  const tokensPerUnit = whole(fields(offer.extra).tokensPerUnit) || undefined;
  return { network, ledger, provider: Number(provider), price, tokensPerUnit, accepted: offer };
}

/** The answer to a payment. */
export interface Settlement {
  /** Undefined if it was taken. */
  readonly error?: PaymentError;
  readonly credit?: bigint;
  /** What the pair's total is said to be. */
  readonly total?: bigint;
  /** What is said to be the pair's newest voucher. */
  readonly newest?: { total: bigint; signature: string };
}

export function parseSettlement(body: Json): Settlement | undefined {
  if (typeof body.success !== "boolean") return;
  const extra = fields(body.extra);
  const voucher = fields(extra.voucher);
  const total = whole(voucher.total);
  const [code, message] = [text(body.errorReason) || "meterline_refused", text(body.errorMessage) || "no reason given"];
  return {
    error: body.success ? undefined : new PaymentError(code, message),
    credit: whole(extra.credit),
    total: whole(extra.total),
    newest: total ? { total, signature: text(voucher.signature) } : undefined,
  };
}

/** A u64, from its decimal digits. */
export function whole(value: unknown): bigint | undefined {
  const digits = typeof value === "number" ? String(value) : text(value);
  return /^\d{1,20}$/.test(digits) && BigInt(digits) < 2n ** 64n ? BigInt(digits) : undefined;
}

export function text(value: unknown): string {
  return typeof value === "string" ? value : "";
}

export function fields(value: unknown): Json {
  return typeof value === "object" && value !== null ? (value as Json) : {};
}

export function items(value: unknown): Json[] {
  return Array.isArray(value) ? value.map(fields) : [];
}

export function parseJson(json: string): Json {
  try {
    return fields(JSON.parse(json));
  } catch {
    return {};
  }
}

export function decodeHeader(header: string | null): Json {
  return parseJson(Buffer.from(header ?? "", "base64").toString());
}

export function encodeHeader(body: Json): string {
  return Buffer.from(JSON.stringify(body)).toString("base64");
}
