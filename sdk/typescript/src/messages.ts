// What a provider says, as specified in docs/x402.md. None of it is trusted to be well formed.

export const SCHEME = "batch-settlement";
export const ASSET = "meterline";
export const DECIMALS = 6;

export type Json = Record<string, unknown>;

/** Refusals that a newly signed voucher can cure. */
export const SIGN_AGAIN = ["replay", "superseded", "underpaid", "early", "inquiry"].map((name) => `meterline_${name}`);
/** Answers that decided nothing. */
export const SEND_AGAIN = ["settlement_pending", "meterline_busy"];
/** The binding's own codes. A middleware that loses its facilitator gives its own error in their place, or none. */
const OUR_CODES =
  /^(meterline_[a-z_]+|settlement_pending|insufficient_funds|invalid_(payload|payment_requirements|x402_version))$/;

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
  /** The requirements as they came, which a payment must repeat. */
  readonly accepted: Json;
}

/** Undefined unless this is a well-formed offer of Meterline's. */
export function parseTerms(offer: Json): Terms | undefined {
  const [network, provider, price] = [text(offer.network), whole(offer.payTo), whole(offer.amount)];
  if (offer.scheme !== SCHEME || offer.asset !== ASSET || !/^meterline:[0-9a-f]{16}$/.test(network)) return;
  if (provider === undefined || provider >= 2n ** 32n || !price) return;
  const ledger = Buffer.from(network.slice(-16), "hex");
  return { network, ledger, provider: Number(provider), price, accepted: offer };
}

/** Whether this is a model's route. Its `price` is then the most that one particular call could cost. */
export function billsByUsage(terms: Terms): boolean {
  return "pricesId" in fields(terms.accepted.extra);
}

export function withPrice(terms: Terms, price: bigint): Terms {
  return { ...terms, price, accepted: { ...terms.accepted, amount: `${price}` } };
}

/** The gateway's request for more money during a call, to be paid or declined at `path`. */
export interface Need {
  readonly path: string;
  readonly amount: bigint;
}

export function parseNeed(body: Json): Need {
  const path = instancePath(body.url);
  const amount = whole(body.amount);
  if (path && amount) return { path, amount };
  throw new PaymentError("bad_response", "the provider asks for more money, without a valid path and amount");
}

/** The answer to a payment. */
export interface Settlement {
  /** Undefined if it was taken. */
  readonly error?: PaymentError;
  readonly credit?: bigint;
  /** What is said to be left of the deposit. */
  readonly available?: bigint;
  /** What the pair's total is said to be. */
  readonly total?: bigint;
  /** What is said to be the pair's newest voucher. */
  readonly newest?: { total: bigint; signature: string };
  /** The hub's receipt, in hex. */
  readonly receipt?: string;
  /** Whether an earlier copy may have been taken, in spite of the error. */
  readonly isInconclusive?: boolean;
  /** What to sign in order to pay from credit alone, or to fetch an answer that is paid for. */
  readonly challenge?: string;
  /** After `meterline_short` or a challenge, the request's path at the instance that holds the credit. */
  readonly again?: string;
  /** What must still be paid before the gateway hands over the answer. */
  readonly due?: Json;
  readonly bill?: Json;
}

export function parseSettlement(body: Json): Settlement | undefined {
  if (typeof body.success !== "boolean") return;
  const extra = fields(body.extra);
  const voucher = fields(extra.voucher);
  const total = whole(voucher.total);
  const code = text(body.errorReason);
  const message = text(body.errorMessage) || "no reason given";
  const error = OUR_CODES.test(code)
    ? new PaymentError(code, message)
    : new PaymentError("settlement_pending", `the server could not settle the payment: ${code || message}`);
  return {
    error: body.success ? undefined : error,
    credit: whole(extra.credit),
    available: whole(extra.available),
    total: whole(extra.total),
    newest: total ? { total, signature: text(voucher.signature) } : undefined,
    receipt: text(extra.receipt) || undefined,
    isInconclusive: code === "meterline_inconclusive" || extra.inconclusive === true,
    challenge: /^[0-9a-f]{32}$/.exec(text(extra.challenge))?.[0],
    again: instancePath(extra.again),
    due: extra.due ? fields(extra.due) : undefined,
    bill: extra.bill ? fields(extra.bill) : undefined,
  };
}

/** A path that names one instance of a gateway. Appended to an origin, it cannot lead to another. */
function instancePath(value: unknown): string | undefined {
  return /^\/\.meterline\/[!-~]*$/.test(text(value)) ? text(value) : undefined;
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
  return isObject(value) ? value : {};
}

export function isObject(value: unknown): value is Json {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}

export const max = (a: bigint, b: bigint) => (a > b ? a : b);
export const min = (a: bigint, b: bigint) => (a < b ? a : b);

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
