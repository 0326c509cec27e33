// What a provider says, as specified in docs/x402.md. None of it is trusted to be well formed.

export const SCHEME = "batch-settlement";
export const ASSET = "meterline";
/** A network's id is this and its ledger's, in hex. */
export const NETWORK_PREFIX = "mline:";
export const DECIMALS = 6;

export type Json = Record<string, unknown>;

/** The binding's own codes. A middleware that loses its facilitator gives its own error in their place, or none. */
const OUR_CODES =
  /^(meterline_[a-z_]+|settlement_pending|insufficient_funds|invalid_(payload|payment_requirements|x402_version))$/;

/** A payment was not made. `code` is an `errorReason` of the binding, or one of docs/agents.md. */
export class PaymentError extends Error {
  override readonly name = "PaymentError";
  /** It is private, since a logger that copies an error's fields into JSON throws at a bigint. */
  readonly #excess: bigint;

  constructor(
    readonly code: string,
    readonly detail: string,
    excess = 0n,
  ) {
    super(`${code}: ${detail}`);
    this.#excess = excess;
  }

  /** By how much the payment would have passed a ceiling, a budget or the deposit. */
  get excess(): bigint {
    return this.#excess;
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
  /** Names the network and the provider together. */
  readonly pair: string;
  readonly price: bigint;
  /** The requirements as they came, which a payment must repeat. */
  readonly accepted: Json;
}

/** Undefined unless this is a well-formed offer of Meterline's. */
export function parseTerms(offer: Json): Terms | undefined {
  const [network, provider, price] = [text(offer.network), whole(offer.payTo), whole(offer.amount)];
  if (offer.scheme !== SCHEME || offer.asset !== ASSET || !isNetwork(network)) return;
  if (provider === undefined || provider >= 2n ** 32n || !price) return;
  const ledger = Buffer.from(network.slice(-16), "hex");
  return { network, ledger, provider: Number(provider), pair: `${network} ${provider}`, price, accepted: offer };
}

/** Whether this is a model's route. Its `price` is then the most that one particular call could cost. */
export function billsByUsage(terms: Terms): boolean {
  return "pricesId" in fields(terms.accepted.extra);
}

export function withPrice(terms: Terms, price: bigint): Terms {
  return { ...terms, price, accepted: { ...terms.accepted, amount: `${price}` } };
}

/** The gateway's request to raise a call's limit, to be paid or declined at `path`. */
export interface Need {
  readonly path: string;
  readonly limit: bigint;
  /** The limit that covers a stream's output so far, if `limit` also asks for tokens ahead. */
  readonly least?: bigint;
}

/** Only the query is the site's to choose, so a payment cannot be led to another path or origin. */
export function parseNeed(body: Json, callPath: string): Need {
  const query = /^\/[^?]*(\?meterline-call=[0-9a-f]{32})$/.exec(text(body.url))?.[1];
  const limit = whole(body.limit);
  if (query && limit) return { path: callPath + query, limit, least: whole(body.least) };
  throw new PaymentError("bad_response", "the provider asks for more money, without a valid path and limit");
}

/** What a server says of the pair, in reply to an order. */
export interface Report {
  /** The total at which nothing would be left. */
  readonly standing: bigint;
  /** The total and the signature of the pair's newest voucher. */
  readonly total: bigint;
  readonly signature: string;
  readonly credit: bigint;
  /** If the order lacks funds, the total that would bring them. */
  readonly need?: bigint;
  /** How much of `need` is for the calls that are ahead of this one. */
  readonly ahead: bigint;
  /** What is left of the deposit, after `insufficient_funds` or an inquiry about that. */
  readonly available?: bigint;
  readonly ended: string[];
}

function parseReport(extra: Json, code: string): Report | undefined {
  if (!/^-?\d{1,20}$/.test(text(extra.standing))) return;
  return {
    standing: BigInt(text(extra.standing)),
    total: whole(extra.total) ?? 0n,
    signature: text(fields(extra.voucher).signature),
    credit: whole(extra.credit) ?? 0n,
    need: code === "meterline_short" || code === "insufficient_funds" ? whole(extra.need) : undefined,
    ahead: whole(extra.ahead) ?? 0n,
    available: whole(extra.available),
    ended: Array.isArray(extra.ended) ? extra.ended.map(text) : [],
  };
}

/** The answer to an order. */
export interface Settlement {
  /** Undefined if it was funded. */
  readonly error?: PaymentError;
  /** What the call holds, or was charged. */
  readonly amount?: bigint;
  readonly report?: Report;
  /** The server's clock, or 0. It comes even without a report. */
  readonly nowMs: number;
  /** Whether the refusal is for a fault, which a failover or another instance may soon end. */
  readonly isOutage: boolean;
  /** The moves that the server says the order's account has made, in turn. */
  readonly moves: readonly Move[];
  /** The hub's receipt for the order's voucher, in hex. */
  readonly receipt?: string;
  /** What must still be paid before the gateway hands over the answer. */
  readonly due?: Json;
  readonly bill?: Json;
  /** How long the server says that it waits for a stream's money, and that a running call may take, or 0. */
  readonly timeToPayMs: number;
  readonly timeToRunMs: number;
}

/** An account's move, with its owner's signature. */
export interface Move {
  readonly to: string;
  /** In Unix seconds. */
  readonly expires: number;
  readonly signature: string;
}

const MAX_MOVES = 4;
const MAX_WAIT_S = 86_400n;

export function parseSettlement(body: Json): Settlement | undefined {
  if (typeof body.success !== "boolean") return;
  const extra = fields(body.extra);
  const code = text(body.errorReason);
  const message = text(body.errorMessage) || "no reason given";
  const error = OUR_CODES.test(code)
    ? new PaymentError(code, message)
    : new PaymentError("settlement_pending", `the server could not settle the payment: ${code || message}`);
  return {
    error: body.success ? undefined : error,
    amount: whole(body.amount),
    report: parseReport(extra, code),
    nowMs: Number(whole(extra.now) ?? 0n),
    isOutage: Boolean(text(extra.outage)),
    moves: items(extra.moves)
      .slice(0, MAX_MOVES)
      .map((it) => ({ to: text(it.to), expires: Number(whole(it.expires) ?? 0n), signature: text(it.signature) })),
    receipt: /^([0-9a-f]{2}){34,}$/.exec(text(extra.receipt))?.[0],
    due: Object.keys(fields(extra.due)).length > 0 ? fields(extra.due) : undefined,
    bill: whole(fields(extra.bill).charged) === undefined ? undefined : fields(extra.bill),
    timeToPayMs: 1000 * Number(min(MAX_WAIT_S, whole(extra.timeToPay) ?? 0n)),
    timeToRunMs: 1000 * Number(min(MAX_WAIT_S, whole(extra.timeToRun) ?? 0n)),
  };
}

/** What a receipt is for. Its statement has the old total and the new one from byte 18. */
export function paidBy(receipt: string): bigint {
  const statement = Buffer.from(receipt, "hex");
  return max(0n, statement.readBigUInt64LE(26) - statement.readBigUInt64LE(18));
}

export function isNetwork(name: string): boolean {
  return new RegExp(`^${NETWORK_PREFIX}[0-9a-f]{16}$`).test(name);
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
