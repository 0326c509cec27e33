// One call to a paid route: its terms, its first payment, any later ones, and the check of its bill.
//
// This is the agent's side of docs/x402.md. It does no I/O: payment.ts explains its flows.

import { isDeepStrictEqual } from "node:util";

import { CallName } from "./call-name.js";
import { ResponseFinder, rpcItem, rpcRequest } from "./mcp.js";
import {
  billsByUsage,
  decodeHeader,
  fields,
  items,
  type Json,
  type Need,
  parseJson,
  parseNeed,
  parseTerms,
  PaymentError,
  type Terms,
  whole,
  withPrice,
} from "./messages.js";
import type { Offer, OfferCache } from "./offers.js";
import { BACKOFF_MS, type Flow, isUndecided, MAX_TRIES, Payer, type Reply } from "./payment.js";
import { faultInBill, type Quote, quote } from "./pricing.js";
import { UNREAD_MS } from "./purchase.js";
import type { Wallet } from "./wallet.js";

/** A gateway writes to a stream at least every 15 s. So one that runs, and is silent for longer, is being held back. */
const HELD_BACK_MS = 18_000;
/** How long a gateway that has just woken gets to write. */
const WAKING_MS = 2000;

export interface Buyer {
  readonly wallet: Wallet;
  readonly offers: OfferCache;
  /** The terms that a stock x402 client chose. The call then pays those at once, and no others. */
  readonly approved?: Terms;
}

export class Call {
  /** Its later payments go to this path too, so they pass any proxy that has passed the call. */
  readonly path: string;
  /** Whether the response is a model's event stream, which has notes from the gateway and ends with the bill. */
  isMeteredStream = false;
  /** Whether the response is an answer that was paid for, and that is not a metered stream. */
  isPaidAnswer = false;
  /** Why the wallet stopped paying. A stream reports it in place of the gateway's bare `payment_declined`. */
  declined?: PaymentError;
  #declinedLimits: bigint[] = [];
  #isHandedOver = false;
  readonly #wallet: Wallet;
  readonly #offers: OfferCache;
  readonly #approved?: Terms;
  readonly #route: string;
  readonly #url: URL;
  readonly #body: Uint8Array;
  readonly #name?: CallName;
  /** It is there while an MCP request awaits its response. A named one is kept for its retry, and never left. */
  #finder?: ResponseFinder;
  #quote?: Quote;
  #isStored = false;
  #hasPaidAhead = false;
  #isStream?: boolean;
  /** It is undefined until the route has named a price for this request. */
  #payer?: Payer;

  constructor({ wallet, offers, approved }: Buyer, method: string, url: URL, body: Uint8Array, idempotencyKey = "") {
    this.path = url.pathname;
    this.#wallet = wallet;
    this.#offers = offers;
    this.#approved = approved;
    const message = rpcRequest(body);
    this.#route = `${method} ${url.origin}${url.pathname}${rpcItem(message)}`;
    this.#url = url;
    this.#body = body;
    this.#name = CallName.parse(idempotencyKey, method, url.href, body);
    if (!this.#name && message && "id" in message && "method" in message) this.#finder = new ResponseFinder();
  }

  /** Makes the caller's request, and pays for it. The last response is the caller's. */
  async *start(): Flow<void> {
    try {
      yield* this.#start();
    } finally {
      if (!this.isMeteredStream) this.close();
    }
  }

  /** Pays what the gateway asks for during the call. If that fails it tells the gateway, and throws. */
  async *topUp(need: Need): Flow<Reply> {
    const payer = this.#payer!;
    const { most } = payer.purchase;
    let { limit } = payer.purchase;
    payer.hasNextNeed = false;
    try {
      // A stream's first need may be far above its true price, which the gateway then asks for once.
      const [first = 0n, second] = this.#declinedLimits;
      if (this.declined && (second || need.limit >= first)) throw this.declined;
      if (need.limit > most) {
        const message = `the provider asks for ${need.limit} in all, for a call worth ${most} at most`;
        throw new PaymentError("overcharged", message);
      }
      this.declined = undefined;
      this.#wallet.checkOrigin(this.#url.origin);
      await payer.approve(need.limit - limit);
      const [reply, obstacle] = yield* payer.payNeed(need);
      if (this.isMeteredStream && (payer.isClosed || payer.hasNextNeed)) return reply;
      if (!reply.settlement) {
        const message = `a payment to ${need.path} got status ${reply.status}, and no settlement`;
        throw new PaymentError("bad_response", message);
      }
      if (reply.settlement.error && reply.code !== "meterline_closed") throw reply.settlement.error;
      if (!obstacle) return reply;
      limit = payer.purchase.limit;
      throw obstacle;
    } catch (error) {
      if (!(error instanceof PaymentError)) throw error;
      this.declined = error;
      this.#declinedLimits = [...this.#declinedLimits.slice(0, 1), need.limit];
      payer.purchase.setLimit(limit);
      yield* payer.decline(need.path);
      throw error;
    }
  }

  /** How long until `payAhead` is worth running. It is undefined if that can never be. */
  timeToSilence(): number | undefined {
    const payer = this.#payer;
    if (this.#approved || this.#hasPaidAhead || !this.#asksForStream() || payer?.isClosed) return undefined;
    if (!payer || payer.purchase.limit >= payer.purchase.reserve || payer.purchase.unreadSince < Infinity) {
      return HELD_BACK_MS;
    }
    const isAwaited = this.isMeteredStream || (payer.isInDoubt && !payer.hasBegun);
    return isAwaited ? Math.max(0, payer.activeAt + HELD_BACK_MS - performance.now()) : HELD_BACK_MS;
  }

  /** If a hop holds the stream back, with its needs, this pays all that it may cost. It runs beside other flows. */
  async *payAhead(): Flow<void> {
    if (this.timeToSilence() !== 0) return;
    const { purchase, activeAt } = this.#payer!;
    const [aside, path] = [
      new Payer(this.#wallet, purchase, this.#url.href),
      `${this.path}?meterline-call=${purchase.id}`,
    ];
    aside.hasBegun = true;
    const isRunning = yield* aside.isRunning(path);
    // With no head yet, the call may only just have begun.
    yield this.isMeteredStream ? WAKING_MS : HELD_BACK_MS;
    if (!isRunning || this.#payer!.activeAt !== activeAt || this.timeToSilence() !== 0) return;
    const { limit, reserve } = purchase;
    this.#hasPaidAhead = true;
    try {
      this.#wallet.checkOrigin(this.#url.origin);
      await aside.approve(reserve - limit);
      yield* aside.payNeed({ path, limit: reserve, least: limit + 1n });
    } catch (error) {
      if (!(error instanceof PaymentError)) throw error;
      purchase.setLimit(limit);
    }
  }

  /** Ends the call. It throws if the bill is false, and then the wallet pays this origin no more. */
  checkBill(bill: Json): void {
    const [charged, { most }] = [whole(bill.charged), this.#payer!.purchase];
    const fault = this.#quote
      ? faultInBill(this.#quote, bill)
      : (charged ?? 0n) > most && `it charges ${charged} for a request that costs ${most} at most`;
    this.#payer!.end(charged);
    if (!fault || (charged !== undefined && charged <= this.#wallet.perCall && this.#mayHaveRunBefore())) return;
    this.#wallet.block(this.#url.origin, fault);
    throw new PaymentError("false_bill", `${this.#url.origin} sent a false bill: ${fault}`);
  }

  /** Whether the call may be from before the wallet knew the present prices. */
  #mayHaveRunBefore(): boolean {
    const [{ purchase, mayBeRecorded }, readAtMs = Infinity] = [this.#payer!, this.#offers.get(this.#route)?.readAtMs];
    return purchase.name !== undefined && (this.#isStored || (!mayBeRecorded && purchase.name.unixMs <= readAtMs));
  }

  noteBytes(): void {
    this.#payer!.activeAt = performance.now();
  }

  noteNeed(): void {
    this.#payer!.hasNextNeed = true;
  }

  /** Says whether the program is waiting for more of the stream. */
  noteReading(isReading: boolean): void {
    const { purchase } = this.#payer!;
    const now = (this.#payer!.activeAt = performance.now());
    purchase.unreadSince = isReading ? Infinity : now;
    if (this.#isHandedOver) purchase.mayBeLeftAt = purchase.unreadSince + UNREAD_MS;
  }

  /** From now on the stream, with its bill, is read only as far as the program reads it. */
  handOver(): void {
    this.#isHandedOver = true;
    this.#payer!.purchase.mayBeLeftAt = -Infinity;
  }

  noteBody(chunk?: Uint8Array): void {
    this.#payer!.noteBody(chunk);
    if (chunk && this.#finder?.feed(chunk)) this.noteEnd();
  }

  /** The answer has ended, and not by its caller's doing. */
  noteEnd(): void {
    this.#finder = undefined;
  }

  /** The caller has closed the call. If that leaves a tool running, this says so at once, which stops it. */
  leave(): Flow<void> | undefined {
    const [payer, finder] = [this.#payer, this.#finder];
    this.#finder = undefined;
    if (!finder || !(payer?.hasBegun || payer?.isInDoubt)) return;
    payer.purchase.giveUp();
    return payer.leave(this.path);
  }

  fetchAgain(): Flow<void> {
    return this.#payer!.fetchAgain();
  }

  /** The answer broke off. If its gateway died before it had left, the charge will be credit. */
  noteUnanswered(): void {
    this.#payer!.purchase.giveUp(this.isMeteredStream);
  }

  /** Ends a call that has had no bill. It does nothing to one that has. */
  close(): void {
    const payer = this.#payer;
    if (!payer || payer.isClosed) return;
    const mayBeCharged = payer.hasBegun || payer.isInDoubt;
    if (mayBeCharged || payer.mayBeRecorded) payer.purchase.giveUp(this.isMeteredStream);
    payer.end(mayBeCharged ? undefined : 0n, mayBeCharged);
  }

  async *#start(): Flow<void> {
    let reply = yield* this.#payFirst();
    for (let dues = 0; dues < MAX_TRIES && reply.status === 402 && reply.settlement?.due && this.#payer; dues++) {
      this.#payer.purchase.noteDue();
      reply = yield* this.topUp(parseNeed(reply.settlement.due, this.path));
    }
    const { settlement } = reply;
    if (!this.#payer || !settlement) {
      // The route may be free. But an error page can also have replaced a charged answer.
      if (this.#payer) this.#payer.isInDoubt = true;
      this.#offers.forget(this.#route);
      return;
    }
    if (settlement.error) throw settlement.error;

    this.#isStored = reply.isStored;
    if (reply.headers.has("content-length")) this.noteEnd();
    const isEventStream = reply.headers.get("content-type")?.startsWith("text/event-stream");
    if (this.#quote && isEventStream && !settlement.bill) {
      this.isMeteredStream = true;
      this.noteReading(false);
    } else if (settlement.bill || (this.#quote && reply.status < 400)) {
      this.checkBill(settlement.bill ?? {});
    } else if (!this.#quote) {
      this.#payer.end(settlement.amount ?? this.#payer.purchase.limit);
    }
    this.isPaidAnswer = this.#payer.isClosed;
  }

  /**
   * The route may be free, so only a request that changes nothing is repeated.
   *
   * An MCP client drops a paid result if the listing that follows it fails.
   */
  async *#sendUnpaid(): Flow<Reply> {
    const isRead = /^(GET|HEAD) /.test(this.#route) && this.#wallet.allowsOrigin(this.#url.origin);
    for (let tries = 1; ; tries++) {
      const reply = yield {};
      if (reply.failure?.isTimeout || !isUndecided({}, reply) || tries >= MAX_TRIES) return reply;
      const isListing = String(rpcRequest(this.#body)?.method).endsWith("/list");
      if (!((isRead && !reply.failure?.isUnsent) || isListing)) return reply;
      yield BACKOFF_MS * tries;
    }
  }

  /** Sends the request until its terms are the route's. Instances differ while a price is being changed. */
  async *#payFirst(): Flow<Reply> {
    const approved = this.#approved;
    const offer = approved && !billsByUsage(approved) ? { terms: approved, prices: {} } : this.#offers.get(this.#route);
    let terms = offer && this.#termsOf(offer);
    if (!terms) {
      const reply = yield* this.#sendUnpaid();
      if (reply.failure) throw reply.failure.error;
      if (!reply.namesTerms) return reply;
      terms = this.#readOffer(reply);
    }
    const refused: Terms[] = [];
    let isRepeat = false;
    try {
      while (refused.length <= MAX_TRIES) {
        const payer = yield* this.#adopt(terms);
        const reply: Reply = yield* payer.pay({ isStream: this.#asksForStream() });
        // A stock middleware says so with no settlement.
        if (!reply.namesTerms || (reply.settlement && reply.code !== "invalid_payment_requirements")) return reply;
        const [presentQuote, offered] = [this.#quote, this.#readOffer(reply)];
        // A load balancer that takes turns would give each instance's terms to the other for ever.
        isRepeat = !isRepeat && refused.some((it) => isDeepStrictEqual(it, offered));
        if (isRepeat) {
          this.#quote = presentQuote;
        } else {
          refused.push(terms);
          terms = offered;
        }
      }
      throw new PaymentError("invalid_payment_requirements", "the provider refuses the terms that it offered");
    } catch (error) {
      if (error instanceof PaymentError) this.#offers.forget(this.#route);
      throw error;
    }
  }

  /** Sets the call's first limit. Under new terms of the same provider it keeps its id, so it runs once. */
  async *#adopt(terms: Terms): Flow<Payer> {
    if (this.#payer?.purchase.terms.pair !== terms.pair) {
      this.close();
      const opened = this.#wallet.open(terms, this.#url.origin, this.#payer?.purchase.used);
      if (this.#name) opened.renewId(this.#name);
      opened.noteRoute(this.#route.split(" ")[0]!, this.path);
      this.#payer = new Payer(this.#wallet, opened, this.#url.href);
    }
    const [payer, { purchase }] = [this.#payer, this.#payer];
    purchase.terms = terms;
    purchase.most = this.#quote?.most ?? terms.price;
    if (terms.price > purchase.limit) await payer.approve(terms.price);
    if (purchase.limit || terms.price === purchase.most || !this.#asksForStream()) {
      purchase.setLimit(terms.price);
    } else {
      yield* payer.startStream(this.path);
    }
    return payer;
  }

  #asksForStream(): boolean {
    const bytes = Buffer.from(this.#body.buffer, this.#body.byteOffset, this.#body.length);
    return (this.#isStream ??=
      bytes.includes('"stream"') && parseJson(new TextDecoder().decode(bytes)).stream === true);
  }

  #readOffer(reply: Reply): Terms {
    const accepts = items(decodeHeader(reply.headers.get("payment-required")).accepts);
    const offered = accepts.map(parseTerms).find((it) => it && this.#wallet.canPay(it));
    if (!offered) {
      const ours = this.#wallet.network ?? this.#wallet.paidOn ?? "Meterline";
      throw new PaymentError("unsupported_terms", `the provider does not take ${ours}`);
    }
    const offer = {
      readAtMs: Date.now(),
      terms: offered,
      prices: billsByUsage(offered) ? fields(parseJson(reply.body).prices) : {},
    };
    const terms = this.#termsOf(offer);
    if (!terms) {
      const fault = this.#approved ? "differ from those that were approved" : "give no price for this request";
      throw new PaymentError("unsupported_terms", `the provider's terms ${fault}`);
    }
    this.#offers.put(this.#route, offer);
    return terms;
  }

  /** What this request starts with, or undefined if the offer does not apply to it. */
  #termsOf(offer: Offer): Terms | undefined {
    const approved = this.#approved;
    let { terms } = offer;
    this.#quote = billsByUsage(terms) ? quote(offer.prices, this.#body) : undefined;
    if (this.#quote) terms = withPrice(terms, approved ? this.#quote.most : this.#quote.first);
    else if (billsByUsage(terms)) return undefined;
    return approved && (terms.pair !== approved.pair || terms.price > approved.price) ? undefined : terms;
  }
}
