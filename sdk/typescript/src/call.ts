// One call to a paid route: its first payment, any later ones, their retries, and the check of its bill.
//
// This is the agent's side of docs/x402.md. It decides what to send, and fetch.ts does the I/O.

import { randomBytes } from "node:crypto";

import {
  billsByUsage,
  decodeHeader,
  encodeHeader,
  fields,
  items,
  type Json,
  max,
  type Need,
  parseJson,
  parseNeed,
  parseSettlement,
  parseTerms,
  PaymentError,
  SEND_AGAIN,
  type Settlement,
  SIGN_AGAIN,
  type Terms,
  whole,
  withPrice,
} from "./messages.js";
import type { Offer, OfferCache } from "./offers.js";
import { faultInBill, quote, type Quote } from "./pricing.js";
import { payloadOf, type Payment, type Step, type Wallet } from "./wallet.js";

/** The tries for one payment. A dishonest provider could take each voucher and ask for another. */
const MAX_TRIES = 5;
/** How often a request is sent again because a load balancer gave it to the wrong instance. That costs nothing. */
const MAX_MISROUTES = 32;
/** The longest pause before that grows by this much each time. It is random, or two requests could stay in step. */
const MISROUTE_PAUSE_MS = 10;
/** The backoff before a voucher is sent again grows by this much with each try. */
const BACKOFF_MS = 250;
/**
 * How long a gateway waits for a call's money by default. Until then, a lost reply, a wrong total or a challenge uses
 * up no try.
 */
const TIME_TO_PAY_MS = 60_000;

/** A request to make. By default it is the caller's own. */
export interface Send {
  /** Another path and query on the same origin. */
  readonly path?: string;
  /** If this is set, the request has this method, and neither the caller's headers nor its body. */
  readonly method?: string;
  /** The value of PAYMENT-SIGNATURE. */
  readonly payment?: string;
  readonly backoffMs?: number;
}

export interface Reply {
  readonly status: number;
  readonly headers: Headers;
  /** The body, which is read only if the reply `namesTerms`. */
  readonly body?: string;
  /** The network error that came in place of a response. */
  readonly error?: unknown;
}

export type Exchange = (send: Send) => Promise<Reply>;

export function namesTerms({ status, headers }: Pick<Reply, "status" | "headers">): boolean {
  return status === 402 && headers.has("payment-required");
}

/** A reply, and its settlement if a payment was looked at. */
interface Outcome {
  readonly reply: Reply;
  readonly settlement?: Settlement;
}

interface PayOptions {
  amount?: bigint;
  challenge?: string;
  isForAnswer?: boolean;
}

export interface Payer {
  readonly wallet: Wallet;
  readonly offers: OfferCache;
  /** The terms that a stock x402 client chose. The call then pays those at once, and no others. */
  readonly approved?: Terms;
}

export class Call {
  /** Whether the response is a model's event stream, which has notes from the gateway and ends with the bill. */
  isMeteredStream = false;
  /** Why the wallet stopped paying. A stream reports it in place of the gateway's bare `payment_declined`. */
  declined?: PaymentError;
  /** Whether the response is an answer that was paid for, and that is not a metered stream. */
  isPaidAnswer = false;
  /** Whether its stream has been closed, so that a payment is worth only the usual tries. */
  isClosed = false;
  readonly #id = randomBytes(8).toString("hex");
  readonly #wallet: Wallet;
  readonly #offers: OfferCache;
  readonly #approved?: Terms;
  readonly #url: URL;
  readonly #route: string;
  readonly #body: Uint8Array;
  /** What the call starts with. It is undefined until the route has named a price for this request. */
  #terms?: Terms;
  #quote?: Quote;
  readonly #signed: Step[] = [];
  /** The sum of the steps that the provider has accepted for this call. */
  #paid = 0n;
  /** The credit that its first payment counted on. */
  #creditUsed = 0n;
  /** Whether the last voucher may have been charged, although no answer says so. */
  #isInDoubt = false;
  /** Whether a payment was sent and had no settlement in reply. */
  #hasMissedAReply = false;
  /** How many vouchers were called replays since the last one that was paid. */
  #replays = 0n;
  /** Where in `#signed` the payment for an answer begins. It goes on if the answer is then said to be due again. */
  #firstTry?: number;
  #declinedAmount = 0n;
  #declines = 0;

  constructor({ wallet, offers, approved }: Payer, method: string, url: URL, body: Uint8Array) {
    this.#wallet = wallet;
    this.#offers = offers;
    this.#approved = approved;
    this.#url = url;
    this.#route = `${method} ${url.origin}${url.pathname}`;
    this.#body = body;
  }

  /** Makes the caller's request, and pays for it. The last response is the caller's. */
  async start(exchange: Exchange): Promise<void> {
    try {
      await this.#start(exchange);
    } finally {
      if (this.#hasMissedAReply && !this.isPaidAnswer && !this.isMeteredStream) this.noteUnanswered();
    }
  }

  /** The answer did not come, or broke off. If a power cut at the gateway was the cause, it will be credit. */
  noteUnanswered(): void {
    this.#wallet.unanswered.add(this.#url.origin, this.#id);
  }

  async #start(exchange: Exchange): Promise<void> {
    const hasFixedPrice = this.#approved && !billsByUsage(this.#approved);
    const offer = hasFixedPrice ? { terms: this.#approved, prices: {} } : this.#offers.get(this.#route);
    if (offer) this.#adopt(offer);
    let outcome;
    try {
      outcome = await this.#payFirst(exchange);
    } catch (error) {
      if (error instanceof PaymentError) this.#offers.forget(this.#route);
      throw error;
    }
    // The route is free, or the request was refused before its payment was looked at.
    if (!outcome.settlement) return this.#offers.forget(this.#route);

    // It is due again if a payment that we took for lost had never been made.
    const deadline = performance.now() + TIME_TO_PAY_MS;
    for (let dues = 0; dues < MAX_TRIES && outcome.reply.status === 402 && outcome.settlement?.due;) {
      outcome = await this.topUp(exchange, parseNeed(outcome.settlement.due), true);
      if (this.#signed.at(-1)!.amount > 0n || performance.now() >= deadline) dues++;
    }
    const bill = outcome.settlement?.bill;
    const isEventStream = outcome.reply.headers.get("content-type")?.startsWith("text/event-stream");
    if (this.#quote && isEventStream && !bill) {
      this.isMeteredStream = true;
    } else if (bill || (this.#quote && outcome.reply.status < 400)) {
      this.checkBill(bill ?? {});
    }
    // A model's whole answer has a bill. Without one, this says that the gateway no longer has it.
    this.isPaidAnswer = Boolean(bill || !this.#quote);
  }

  /** Pays what the gateway asks for during the call. If that fails it tells the gateway, and throws. */
  async topUp(exchange: Exchange, { path, amount }: Need, isForAnswer = false): Promise<Outcome> {
    const most = this.#quote?.most ?? this.#terms!.price;
    try {
      // A stream's first need may be far above its true price, which the gateway then asks for once.
      if (this.declined && (this.#declines > 1 || amount >= this.#declinedAmount)) throw this.declined;
      if (this.#paid + amount > most) {
        const message = `the provider asks ${amount} more after ${this.#paid}, for a call worth ${most} at most`;
        throw new PaymentError("overcharged", message);
      }
      const { reply, settlement } = await this.#pay(exchange, { path, method: "POST" }, { amount, isForAnswer });
      if (!settlement)
        throw new PaymentError("bad_response", `a payment got status ${reply.status}, and no settlement`);
      if (settlement.error) throw this.#failure(settlement.error);
      this.declined = undefined;
      return { reply, settlement };
    } catch (error) {
      if (!(error instanceof PaymentError)) throw error;
      this.declined = error;
      this.#declinedAmount = amount;
      this.#declines++;
      // If this is lost too, the gateway ends the call at its timeout.
      await deliver(exchange, { path, method: "DELETE" });
      throw error;
    }
  }

  /** Throws if the bill is false, and then the wallet pays this origin no more. */
  checkBill(bill: Json): void {
    const { origin } = this.#url;
    const terms = this.#terms!;
    const charged = whole(bill.charged) ?? 0n;
    let fault;
    if (this.#quote) {
      fault = faultInBill(this.#quote, bill);
    } else if (charged > terms.price) {
      fault = `it charges ${charged} for a request that costs ${terms.price} at most`;
    }
    if (fault) {
      this.#wallet.block(origin, fault);
      throw new PaymentError("false_bill", `${origin} sent a false bill: ${fault}`);
    }
    const unused = this.#paid + this.#creditUsed - charged;
    this.#wallet.noteBill(terms, origin, unused, whole(bill.credit) ?? 0n);
  }

  /** Sends the request until it is accepted. There is no settlement if no payment was taken. */
  async #payFirst(exchange: Exchange): Promise<Outcome> {
    if (!this.#terms) {
      const reply = await exchange({});
      if (reply.error) throw reply.error;
      if (!namesTerms(reply)) return { reply };
      this.#readOffer(reply);
    }

    let { reply, settlement } = await this.#pay(exchange, {});
    // The terms that we remembered are out of date. A stock middleware says so with no settlement.
    if (namesTerms(reply) && (!settlement || codeOf(settlement) === "invalid_payment_requirements")) {
      this.#readOffer(reply);
      ({ reply, settlement } = await this.#pay(exchange, {}));
    }

    // The deposit may cover the price less our credit, on which the wallet now counts.
    if (codeOf(settlement) === "insufficient_funds" && this.#signed.at(-1)!.hasSparedCredit && !this.#isInDoubt) {
      ({ reply, settlement } = await this.#pay(exchange, {}));
    }

    // The instance had less credit than we counted on. The step is now credit there, so we go back to that one.
    const last = this.#signed.at(-1)!;
    if (codeOf(settlement) === "meterline_short" && last.credit > 0n) {
      ({ reply, settlement } = await this.#pay(exchange, { path: settlement?.again }, { amount: last.terms.price }));
    }

    // The deposit has nothing left for a step, but our credit covers the price.
    if (codeOf(settlement) === "insufficient_funds" && settlement?.challenge && !this.#isInDoubt) {
      const refusal = settlement;
      ({ reply, settlement } = await this.#pay(exchange, { path: refusal.again }, { challenge: refusal.challenge }));
      if (["meterline_short", "meterline_bad_challenge"].includes(codeOf(settlement) ?? "")) settlement = refusal;
    }

    if (settlement?.error) throw this.#failure(settlement.error);
    if (namesTerms(reply)) {
      throw new PaymentError("invalid_payment_requirements", "the provider refuses the terms that it offered");
    }
    return { reply, settlement };
  }

  #readOffer(reply: Reply): void {
    const accepts = items(decodeHeader(reply.headers.get("payment-required")).accepts);
    const terms = accepts.map(parseTerms).find((terms) => terms && this.#wallet.canPay(terms));
    if (!terms) {
      throw new PaymentError("unsupported_terms", `the provider does not take ${this.#wallet.network ?? "Meterline"}`);
    }
    const offer = { terms, prices: billsByUsage(terms) ? fields(parseJson(reply.body ?? "").prices) : {} };
    this.#adopt(offer);
    if (!this.#terms) {
      const fault = this.#approved ? "differ from those that were approved" : "give no price for this request";
      throw new PaymentError("unsupported_terms", `the provider's terms ${fault}`);
    }
    this.#offers.put(this.#route, offer);
  }

  /** Works out what this request starts with. It leaves `#terms` undefined if the offer does not apply. */
  #adopt(offer: Offer): void {
    let terms: Terms | undefined = offer.terms;
    this.#quote = billsByUsage(offer.terms) ? quote(offer.prices, this.#body) : undefined;
    if (this.#quote) {
      terms = withPrice(offer.terms, this.#approved ? this.#quote.most : this.#quote.first);
    } else if (billsByUsage(offer.terms)) {
      terms = undefined;
    }
    if (terms && this.#approved && !isWithin(terms, this.#approved)) terms = undefined;
    this.#terms = terms;
  }

  /**
   * Makes one payment: of `amount`, or from credit alone with a `challenge`, or else of the price less our credit.
   *
   * A voucher whose outcome is unknown is sent again. One whose total was wrong is replaced. If an earlier copy may
   * have paid for a kept answer, or credit can, that is fetched with a challenge.
   */
  async #pay(exchange: Exchange, send: Send, { amount, challenge, isForAnswer }: PayOptions = {}): Promise<Outcome> {
    const most = this.#quote?.most ?? this.#terms!.price;
    if (this.#signed.length === 0 && this.#wallet.shouldInquire(this.#terms!, most)) challenge = "";
    let step: Step | undefined;
    let backoffMs = 0;
    let hasLostAReply = false;
    const deadline = performance.now() + TIME_TO_PAY_MS;
    const first = isForAnswer ? (this.#firstTry ??= this.#signed.length) : this.#signed.length;
    try {
      for (let tries = 0; ;) {
        const refused = this.#signed.length - first;
        const isOvertaken = Boolean(send.method) && refused > 0 && this.#wallet.isOvertaken(this.#signed[first]!);
        const mustCatchUp = isOvertaken && !challenge;
        if (!step) {
          // Two wallets that sign equal steps make the same voucher, so neither would learn of the other.
          const padded = amount && send.method ? amount + max(0n, this.#replays - 1n) : amount;
          this.#wallet.checkOrigin(this.#url.origin);
          if (!(isForAnswer && challenge)) await this.#askApproval(padded);
          if (mustCatchUp) await this.#catchUp(exchange, send, refused);
          step = this.#sign(padded, challenge);
        }
        const pauseMs = this.#signed.length - first > MAX_TRIES && !mustCatchUp ? BACKOFF_MS : 0;
        const { reply, settlement } = await this.#sendStep(
          exchange,
          { ...send, backoffMs: backoffMs || pauseMs },
          step,
        );
        // The caller decides whether its own request is safe to repeat.
        if (reply.error && !send.method) throw reply.error;
        const code = codeOf(settlement) ?? "";
        const isAwaited = Boolean(send.method) && !this.isClosed && performance.now() < deadline;
        // A proxy in front of the gateway gives an error of its own for what it has lost or turned away.
        const isProxyError = !settlement && reply.status >= (isAwaited ? 400 : 500);
        const isLost = Boolean(reply.error || (send.method && isProxyError));
        // A proxy may also repeat a request without telling us, be it a voucher or the answer to a challenge.
        const mayBeCopy = code === "meterline_replay" || code === "meterline_bad_challenge";
        const mayHavePaid = hasLostAReply || mayBeCopy || creditHelps(settlement, step);
        challenge = isForAnswer && mayHavePaid ? settlement?.challenge : undefined;
        hasLostAReply ||= isLost;
        if (!((isLost || challenge || SIGN_AGAIN.includes(code)) && isAwaited)) tries++;
        const isUndecided = (isLost || SEND_AGAIN.includes(code)) && !challenge;
        if (isUndecided) {
          this.#isInDoubt ||= code !== "meterline_busy";
        } else {
          const status = statusOf(settlement, backoffMs > 0);
          // A stream that has ended no longer knows its last payment, so a copy may be superseded too.
          const isDoubted = mayBeCopy || (code === "meterline_superseded" && !isForAnswer);
          this.#close(step, settlement, send.method && isDoubted ? "unknown" : status);
          this.#isInDoubt = status === "unknown";
          step = undefined;
          // Credit may have lowered what is due since the first voucher.
          const limit = BigInt(MAX_TRIES) * max(amount ?? 0n, this.#signed[first]!.amount);
          if (amount && this.#wallet.atStake(this.#terms!, this.#signed.slice(first)) >= limit) tries = MAX_TRIES;
        }
        const isCurable = isUndecided || SIGN_AGAIN.includes(code) || challenge;
        if (!isCurable || tries === MAX_TRIES) return { reply, settlement };
        backoffMs = isUndecided ? Math.min(backoffMs + BACKOFF_MS, BACKOFF_MS * MAX_TRIES) : 0;
      }
    } finally {
      if (step) this.#close(step, undefined, "unknown");
    }
  }

  /** Gets out of step with another wallet, and then asks where it has left the total. That may fail. */
  async #catchUp(exchange: Exchange, send: Send, refused: number): Promise<void> {
    const backoffMs = Math.random() * BACKOFF_MS * Math.min(refused, MAX_TRIES);
    const inquiry = this.#wallet.signNoStep(this.#terms!, this.#url.origin, "");
    const { settlement } = await this.#sendStep(exchange, { ...send, backoffMs }, inquiry);
    if (codeOf(settlement) === "meterline_inquiry") this.#wallet.close(inquiry, settlement);
  }

  async #sendStep(exchange: Exchange, send: Send, step: Step): Promise<Outcome> {
    // The gateway reads these only in a call's first payment.
    const unanswered = send.method ? [] : this.#wallet.unanswered.at(this.#url.origin);
    const payload = { ...payloadOf(step), call: this.#id, unanswered };
    const payment = encodeHeader({ x402Version: 2, accepted: step.terms.accepted, payload });
    const reply = await deliver(exchange, { ...send, payment });
    const settlement = settlementOf(reply);
    if (settlement && !reply.error) this.#wallet.unanswered.noteTold(this.#url.origin, unanswered);
    else this.#hasMissedAReply = true;
    return { reply, settlement };
  }

  /** What the caller is told of a refusal, which says nothing of an earlier copy of the voucher. */
  #failure(error: PaymentError): PaymentError {
    if (!this.#isInDoubt || ["settlement_pending", "unreachable"].includes(error.code)) return error;
    const detail = `a voucher may have been charged before it was refused (${error.message})`;
    return new PaymentError("settlement_pending", detail);
  }

  #sign(amount: bigint | undefined, challenge: string | undefined): Step {
    const { origin } = this.#url;
    const step =
      challenge === undefined
        ? this.#wallet.sign(this.#terms!, origin, amount, this.#signed, this.#quote?.most)
        : this.#wallet.signNoStep(this.#terms!, origin, challenge);
    this.#signed.push(step);
    return step;
  }

  async #askApproval(amount?: bigint): Promise<void> {
    const { origin, href: url } = this.#url;
    const terms = this.#terms!;
    const proposal: Payment = { url, provider: terms.provider, amount: amount ?? terms.price, status: "proposed" };
    let isApproved;
    try {
      isApproved = !this.#wallet.approve || (await this.#wallet.approve(proposal)) === true;
    } catch (error) {
      throw new PaymentError("not_approved", `the wallet's approve callback failed: ${error}`);
    }
    if (!isApproved) {
      throw new PaymentError("not_approved", `a payment of ${proposal.amount} to ${origin} was not approved`);
    }
  }

  #close(step: Step, settlement: Settlement | undefined, status: Payment["status"]): void {
    this.#wallet.close(step, settlement, status === "unknown");
    if (settlement && !settlement.error) {
      this.#paid += step.amount;
      this.#creditUsed += step.credit;
    }
    if (codeOf(settlement) === "meterline_replay") {
      this.#replays++;
    } else if (settlement && !settlement.error && step.amount > 0n) {
      this.#replays = 0n;
      this.#firstTry = undefined;
    }
    const { onPayment } = this.#wallet;
    if (!onPayment || step.amount === 0n) return;
    const receipt = status === "paid" ? settlement?.receipt : undefined;
    const { provider } = step.terms;
    const payment = { url: this.#url.href, provider, amount: step.amount, status, reason: codeOf(settlement), receipt };
    // The money has moved, so the caller must still get what it paid for, whatever the callback does.
    const report = async () => onPayment(payment);
    report().catch((error) => console.error("meterline: the wallet's onPayment callback failed:", error));
  }
}

/** Repeats a request for one instance until it gets there, in case the load balancer only takes turns. */
async function deliver(exchange: Exchange, send: Send): Promise<Reply> {
  let reply = await exchange(send);
  for (let misroutes = 0; send.path && isWrongInstance(reply) && misroutes < MAX_MISROUTES; misroutes++) {
    reply = await exchange({ ...send, backoffMs: Math.random() * misroutes * MISROUTE_PAUSE_MS });
  }
  return reply;
}

/** The API's own 409 has been paid for, so it comes with a settlement. */
function isWrongInstance({ status, headers }: Reply): boolean {
  return status === 409 && !headers.has("payment-response");
}

function settlementOf({ error, headers }: Reply): Settlement | undefined {
  if (error) return { error: new PaymentError("unreachable", `a payment could not be delivered: ${error}`) };
  return parseSettlement(decodeHeader(headers.get("payment-response")));
}

function codeOf(settlement?: Settlement): string | undefined {
  return settlement?.error?.code;
}

/** Whether the deposit alone falls short of a step, and does not together with our credit. */
function creditHelps(settlement: Settlement | undefined, step: Step): boolean {
  if (codeOf(settlement) !== "insufficient_funds" || !settlement?.credit) return false;
  return settlement.credit + (settlement.available ?? 0n) >= step.amount;
}

function statusOf(settlement: Settlement | undefined, wasResent: boolean): Payment["status"] {
  const code = codeOf(settlement);
  if (!settlement || settlement.isInconclusive) return "unknown";
  if (code === undefined || code === "meterline_short") return "paid";
  // An earlier copy of the voucher may have been accepted, and a refusal speaks only of this one.
  return wasResent ? "unknown" : "refused";
}

function isWithin(terms: Terms, approved: Terms): boolean {
  return terms.network === approved.network && terms.provider === approved.provider && terms.price <= approved.price;
}
