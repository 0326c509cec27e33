// Sends a call's orders until one is funded or the call must fail. This is the table of errors in docs/x402.md.
//
// It does no I/O. Each flow is a generator that yields a `Send` for every HTTP request, and is resumed with the
// `Reply`. It yields a number to pause for that many milliseconds.

import { QUERY } from "./inquiry.js";
import { RECEIPT_FOLLOWS, ReceiptFinder } from "./mcp.js";
import {
  decodeHeader,
  encodeHeader,
  type Json,
  max,
  type Need,
  paidBy,
  parseSettlement,
  PaymentError,
  type Report,
  type Settlement,
} from "./messages.js";
import { KEPT_MS } from "./pair.js";
import type { Order, Purchase } from "./purchase.js";
import type { Payment, Wallet } from "./wallet.js";

/** How many replies may decide nothing, before a call that has not begun fails. */
export const MAX_TRIES = 5;
/** The pause after such a reply grows by this much each time, for that many times. */
export const BACKOFF_MS = 250;
/** The pause after an instance has no store, which doubles while that repeats. The next instance may have one. */
const OUTAGE_PAUSE_MS = 40;
/** How long a gateway waits for a call's money by default, and so how long a call keeps trying or waiting. */
const TIME_TO_PAY_MS = 60_000;
/** How proxies say that they have lost a request. Those from 520 are Cloudflare's. */
const PROXY_ERRORS = new Set([502, 503, 504, 520, 521, 522, 523, 524, 525, 526, 527]);
/** How long a call whose connection broke waits for work that the server says is still running, beyond the time that it names. */
const RETRY_FOR_MS = 540_000;
/** The first pause of a call that asks whether it is its turn. */
const POLL_MS = 10;
/** It pauses no longer than this for each call that is ahead of it. */
const POLL_PER_PLACE_MS = 20;
/** Its longest pause, which is half of the time for which a server keeps its place. */
const MAX_POLL_MS = 1000;
/** How long it leaves the calls ahead of it to their own wallets. */
const PAY_FOR_OTHERS_AFTER_MS = 1000;
/** These decide nothing about the call. */
const SEND_AGAIN = new Set<unknown>(["settlement_pending", "meterline_busy", "meterline_replay"]);
const ALREADY_MADE =
  "the call with this Idempotency-Key has been made, and its answer is not kept: " +
  "a new key makes a new call, which is charged";

/** A request for the transport to make. By default it is the caller's own. */
export interface Send {
  /** Another path and query on the same origin. */
  readonly path?: string;
  /** If this is set, the request has this method, and no body. It keeps the caller's headers, which a proxy may check. */
  readonly method?: string;
  /** The value of PAYMENT-SIGNATURE. */
  readonly payment?: string;
  /** Whether it repeats a request that is still under way. */
  readonly isCopy?: boolean;
  /** Whether its answer may ask for money as it goes. A hop that compressed it would hold that back. */
  readonly isStream?: boolean;
}

/** The network error that came in place of a response. */
export interface Failure {
  readonly error: unknown;
  /** Whether no connection was made. */
  readonly isUnsent?: boolean;
  /** Whether the caller's own time limit has passed, or it has aborted. */
  readonly isTimeout?: boolean;
}

export class Reply {
  readonly settlement?: Settlement;
  readonly code?: string;

  /** The transport gives the body only if `namesTerms`. */
  constructor(
    readonly status = 0,
    readonly headers = new Headers(),
    readonly body = "",
    readonly failure?: Failure,
  ) {
    this.settlement = parseSettlement(decodeHeader(headers.get("payment-response")));
    this.code = this.settlement?.error?.code;
  }

  static failed(failure: Failure): Reply {
    return new Reply(0, new Headers(), "", failure);
  }

  /** Whether an earlier request did the work. */
  get isStored(): boolean {
    return this.headers.has("meterline-stored");
  }

  get isFreeFailure(): boolean {
    return this.status >= 400 && !this.code && this.settlement?.amount === 0n;
  }

  get namesTerms(): boolean {
    return this.status === 402 && this.headers.has("payment-required");
  }
}

export type Flow<Result> = AsyncGenerator<Send | number, Result, Reply>;

/** Pays for one call. */
export class Payer {
  /** Whether the server has said that it started the call. */
  hasBegun = false;
  /** Whether an order may have been acted on, although no reply says so. */
  isInDoubt = false;
  /** Whether a refused call may have a place in the server's queue, or a copy that a proxy made may have run. */
  mayBeRecorded = false;
  /** Whether the call is over, so that a payment under way is not worth another order. */
  isClosed = false;
  /** Whether the stream has asked for more, which it does only once the last payment has reached it. */
  hasNextNeed = false;
  /** When it last sent an order, or its program last had some of the stream or asked for more. */
  activeAt = performance.now();
  /** The longest that the server has said it waits for the call's money. */
  #timeToPayMs = 0;
  /** While it pays a need: the lowest limit that would let more output through. */
  #leastPart?: bigint;
  /** When each copy of its answer broke off. */
  readonly #breaks: number[] = [];
  /** The last order that may have paid, while `onPayment` has not been told of it. */
  #untold?: Order;
  /** The most that was paid by an order whose receipt is yet to come in its answer's body. */
  #awaited = 0n;
  readonly #finder = new ReceiptFinder();

  constructor(
    private readonly wallet: Wallet,
    readonly purchase: Purchase,
    private readonly url: string,
  ) {}

  async approve(amount: bigint): Promise<void> {
    const { provider } = this.purchase.terms;
    if (amount > 0n) await this.wallet.askApproval({ url: this.url, provider, amount, status: "proposed" });
  }

  /** Queues behind the wallet's other calls, by default for as long as they make progress. It sends no request. */
  async *waitUntil(isReady: () => boolean, since = performance.now(), evenAlone = false): Flow<boolean> {
    const { purchase } = this;
    purchase.joinQueue(this.hasBegun);
    try {
      while (!this.isClosed && !this.hasNextNeed && performance.now() < since + TIME_TO_PAY_MS) {
        if (purchase.isFirstInQueue()) {
          if (isReady()) return true;
          if (!evenAlone && purchase.isAlone()) break;
        }
        yield POLL_MS;
      }
      return false;
    } finally {
      purchase.leaveQueue();
    }
  }

  /** Streams that shared too little money would all be cut short, so this one may have to wait. */
  async *startStream(path: string): Flow<void> {
    const [{ purchase }, since] = [this, performance.now()];
    let state = purchase.startStream();
    const isReady = () => ["started", "ask"].includes((state = purchase.startStream()));
    while (state !== "started") {
      if (state === "ask") {
        const reply = yield { path: path + QUERY, method: "POST", payment: this.#header(purchase.signInquiry()) };
        const destination = reply.settlement && purchase.destination(reply.settlement);
        if (destination) this.#tell(purchase.follow(destination), "unknown");
        else purchase.hearDeposit(reply.settlement?.report);
        state = purchase.startStream();
      } else if (!(yield* this.waitUntil(isReady, since, true))) {
        const code = state === "budget" ? "budget_spent" : "insufficient_funds";
        throw new PaymentError(code, `the streams under way may need the rest of the ${state}`);
      }
    }
  }

  end(charge: bigint | undefined, hadFunds = true): void {
    this.isClosed = true;
    this.purchase.end(charge, hadFunds);
    this.#tell(this.purchase.takeUntold(), "unknown");
  }

  /** Takes the answer's next chunk, or nothing once no more will be read. */
  noteBody(chunk?: Uint8Array): void {
    if (!this.#awaited) return;
    const [amount, receipt] = [this.#awaited, chunk && this.#finder.feed(chunk)];
    if (chunk && !receipt) return;
    this.#awaited = 0n;
    this.purchase.awaitReceipts(-1);
    this.#tell(receipt ? paidBy(receipt) : amount, receipt ? "paid" : "unknown", undefined, receipt);
    this.#tell(this.purchase.takeUntold(), "unknown");
  }

  /** If this is lost, the gateway ends the call at its timeout. */
  async *decline(path: string): Flow<void> {
    yield { path, method: "DELETE", payment: this.#header(this.purchase.sign(false).payload) };
  }

  /** Asks by an order that pays nothing. */
  async *isRunning(path: string): Flow<boolean> {
    const reply = yield { path, method: "POST", payment: this.#header(this.purchase.sign(false).payload) };
    return reply.settlement !== undefined && !reply.code;
  }

  /** If this is lost, the wallet's next order there says the same. */
  async *leave(path: string): Flow<void> {
    yield { path: path + QUERY, method: "POST", payment: this.#header(this.purchase.signLeaving()) };
  }

  /** Asks for the stored answer of a call that has ended. The last response has it, unless this throws. */
  async *fetchAgain(): Flow<void> {
    const since = performance.now();
    if (this.#breaks.push(since) >= MAX_TRIES) {
      const first = this.#breaks[0]!;
      if (since >= first + TIME_TO_PAY_MS) throw new PaymentError("meterline_closed", "every copy broke off");
      yield pollPause(first);
    }
    let [runningAt, latest] = [since, since + RETRY_FOR_MS];
    while (performance.now() < Math.min(latest, runningAt + TIME_TO_PAY_MS)) {
      const reply = yield { payment: this.#header(this.purchase.sign().payload) };
      if (reply.settlement && !reply.code) return;
      if (reply.failure?.isTimeout || !(reply.code === "meterline_running" || isUndecided({}, reply))) break;
      yield BACKOFF_MS + pollPause(since);
      // A gateway can take a minute to notice the break, and then charges for the answer that it stores.
      if (reply.code === "meterline_running") [runningAt, latest] = [performance.now(), since + timeToRun(reply)];
    }
    throw new PaymentError("meterline_closed", "the answer broke off, and the provider did not repeat it");
  }

  /** Returns a success, new terms, `meterline_closed`, or a response that ignores the order. Else it throws. */
  async *pay(send: Send): Flow<Reply> {
    try {
      return yield* this.#pay(send);
    } finally {
      this.#tellUnknown();
    }
  }

  /**
   * If only the need's tokens ahead are beyond reach, it pays what it can at once.
   *
   * It then waits for other calls to free the rest, and also returns why, if they do not.
   */
  async *payNeed(need: Need): Flow<[Reply, PaymentError | undefined]> {
    const [{ purchase }, since] = [this, performance.now()];
    let [reply, obstacle] = yield* this.#payPart(need);
    while (obstacle && obstacle.code !== "over_ceiling" && reply.settlement && !reply.code) {
      const paid = purchase.limit;
      if (!(yield* this.waitUntil(() => purchase.mayHaveFunds(), since))) break;
      try {
        [reply, obstacle] = yield* this.#payPart(need);
      } catch (error) {
        if (!(error instanceof PaymentError)) throw error;
        purchase.setLimit(paid);
        return [reply, error];
      }
    }
    return [reply, obstacle];
  }

  /** It waits for other calls only if no part that it can pay would let more output through. */
  async *#payPart(need: Need): Flow<[Reply, PaymentError | undefined]> {
    const before = this.purchase.limit;
    const least = (this.#leastPart = max(before + 1n, need.least || need.limit));
    let limit = max(before, need.limit);
    let obstacle: PaymentError | undefined;
    for (let tries = 1; ; tries++) {
      try {
        this.purchase.setLimit(limit);
        return [yield* this.pay({ path: need.path, method: "POST" }), obstacle];
      } catch (error) {
        if (!(error instanceof PaymentError)) throw error;
        [limit, obstacle] = [limit - error.excess, error];
        if (!error.excess || limit < least || this.isClosed || tries > MAX_TRIES) throw error;
        this.purchase.setLimit(before);
      }
    }
  }

  async *#pay(send: Send): Flow<Reply> {
    const since = performance.now();
    let runningSince: number | undefined;
    let [tries, shorts, outages, deadline, isCancelling] = [0, 0, 0, 0, false];
    for (;;) {
      const isNew = !this.hasBegun && !this.isInDoubt;
      const reply = yield* this.#sendOrder(send);
      const [{ code, settlement }, { name }] = [reply, this.purchase];
      // A key is charged once, so only a call that cost nothing is made again.
      if (isNew && name && standsCharged(reply)) throw new PaymentError("idempotency_key_reused", ALREADY_MADE);
      const wasFree = code === "meterline_closed" && !standsCharged(reply);
      if (wasFree || reply.isFreeFailure) this.purchase.noteFailure();
      const hadEnded = wasFree || (reply.isStored && reply.isFreeFailure);
      if (isNew && hadEnded && name && performance.now() < since + RETRY_FOR_MS) {
        this.hasBegun = false;
        this.purchase.renewId(name);
        continue;
      }
      outages = settlement?.isOutage ? outages + 1 : 0;
      if (this.isClosed || this.hasNextNeed || (settlement && !code)) return reply;
      const destination = settlement && this.purchase.destination(settlement);
      if (destination) {
        this.#tellUnknown();
        this.#tell(this.purchase.follow(destination), "unknown");
      } else if (settlement?.error && settlement.report?.need !== undefined) {
        yield* this.#makeUp(settlement.error, settlement.report, since, shorts++);
      } else if (settlement?.error && code === "meterline_queued") {
        yield* this.#waitForStreams(settlement.error, since);
      } else if (
        code === "meterline_running" &&
        performance.now() < (runningSince ??= performance.now()) + timeToRun(reply)
      ) {
        [tries, deadline] = [0, 0];
        yield BACKOFF_MS + pollPause(since);
      } else if (code === "meterline_expired" && name && (isNew || this.#hasAgedUnused(reply, since))) {
        this.isInDoubt = false;
        this.purchase.replaceExpiredId();
      } else if (this.#canRepeat(send, reply) || (isCancelling && standsCharged(reply))) {
        // A service that has lost a `success` cancels it, and the call can then be settled again.
        isCancelling ||= code === "settlement_pending";
        // The answer may be stored, and a client's own retry would be charged as a new call.
        if (this.hasBegun || isLost(send, reply) || settlement?.isOutage) {
          deadline ||= performance.now() + Math.max(TIME_TO_PAY_MS, this.#timeToPayMs);
        }
        if (++tries >= MAX_TRIES && performance.now() >= deadline) return this.#giveUp(send, reply);
        if (code === "meterline_expired") this.purchase.renewId();
        else if (outages) yield OUTAGE_PAUSE_MS * 2 ** Math.min(outages - 1, MAX_TRIES);
        else if (code !== "meterline_replay" || tries > 1) yield BACKOFF_MS * Math.min(tries, MAX_TRIES);
      } else {
        return this.#giveUp(send, reply);
      }
    }
  }

  /** Whether a name's id has expired by its age, so soon that the server would know if a lost order had run. */
  #hasAgedUnused({ settlement }: Reply, since: number): boolean {
    const isOld = (this.purchase.name?.unixMs ?? Infinity) + KEPT_MS <= (settlement?.nowMs ?? 0);
    return isOld && !this.hasBegun && performance.now() < since + RETRY_FOR_MS;
  }

  async *#sendOrder(send: Send): Flow<Reply> {
    const order = this.purchase.sign();
    this.activeAt = performance.now();
    if (this.#untold && this.#untold.total !== order.total) this.#tellUnknown();
    // These are set first, since the caller may give up while we wait.
    const [wasInDoubt, earlier] = [this.isInDoubt, this.#untold];
    this.isInDoubt = true;
    this.#untold ??= order;
    const reply = yield { ...send, payment: this.#header(order.payload) };
    const { code, settlement } = reply;
    const mayHaveActed = code === "settlement_pending" || code === "meterline_replay" || isLost(send, reply);
    if (reply.failure?.isUnsent || !mayHaveActed) {
      this.isInDoubt = wasInDoubt;
      // A store can fail between a payment and its record.
      if (code !== "meterline_busy") this.#untold = earlier;
    }
    if (settlement) {
      this.purchase.hear(order, settlement);
      this.#timeToPayMs = Math.max(this.#timeToPayMs, settlement.timeToPayMs);
      this.hasBegun ||= !code || code === "meterline_running";
      this.isInDoubt &&= Boolean(code);
      this.mayBeRecorded ||= code === "meterline_busy";
      if (reply.headers.has(RECEIPT_FOLLOWS) && !this.#untold && this.purchase.settled < order.total) {
        this.#awaited = order.amount;
        this.purchase.awaitReceipts(1);
      } else {
        this.#tellOutcome(order, settlement, code);
      }
    }
    return reply;
  }

  /** Waits until a queued call is worth another order, or throws. The streams ahead may be another wallet's. */
  async *#waitForStreams(refusal: PaymentError, since: number): Flow<void> {
    const [{ purchase }, pollAt] = [this, performance.now() + BACKOFF_MS + pollPause(since)];
    this.mayBeRecorded = true;
    purchase.dropGuess();

    function isReady(): boolean {
      purchase.mayBeQueued = !purchase.waitsForUnread();
      return !purchase.mayBeQueued || purchase.mayHaveFunds() || performance.now() >= pollAt;
    }

    if (!(purchase.mayBeQueued && (yield* this.waitUntil(isReady, since, true)))) {
      throw new PaymentError("insufficient_funds", refusal.detail);
    }
  }

  /** Prepares the next order of a call that lacks funds, or throws if none could succeed. */
  async *#makeUp(refusal: PaymentError, report: Report, since: number, shorts: number): Flow<void> {
    const [{ purchase }, { need = 0n, ahead }, waitedMs] = [this, report, performance.now() - since];
    this.mayBeRecorded = true;

    // `available` may be from after a payment that `total` lacks. So a stream stops only at a total that is refused.
    const unrefused = this.hasBegun && purchase.reserve ? purchase.total - 1n : 0n;
    const payable = report.total + (report.available ?? 0n);

    function obstacleTo(total: bigint): PaymentError | undefined {
      const isOverDeposit = refusal.code === "insufficient_funds" && total > max(payable, unrefused);
      return isOverDeposit
        ? new PaymentError(refusal.code, refusal.detail, total - payable)
        : purchase.obstacleTo(total);
    }

    const obstacle = obstacleTo(need - ahead);
    if (obstacle) {
      // Pledged credit starts only a call that is funded in full.
      const rest = purchase.most - report.credit;
      const canFundAll = purchase.canSpare(0n) && (rest <= 0n || !obstacleTo(report.total + rest));
      if (!this.hasBegun && purchase.limit < purchase.most && canFundAll) {
        await this.approve(purchase.most - purchase.limit);
        purchase.setLimit(purchase.most);
      } else if (obstacle.excess && this.#leastPart && purchase.limit - obstacle.excess >= this.#leastPart) {
        throw obstacle;
      } else if (!(yield* this.waitUntil(() => purchase.mayHaveFunds(), since))) {
        throw obstacle;
      }
      return;
    }
    if (shorts >= MAX_TRIES && waitedMs > TIME_TO_PAY_MS) throw obstacleTo(need) ?? refusal;

    // The calls ahead are their own wallets' to pay for, unless those are slow and this call has room to spare.
    const extra = purchase.extraFor(need);
    const forOthers = max(extra, purchase.beyondOwnParts(need));
    const paysForOthers = waitedMs > PAY_FOR_OTHERS_AFTER_MS && purchase.canSpare(forOthers);
    const mayPay = !forOthers || (!extra && purchase.mayGuess(forOthers)) || paysForOthers;
    const isOurTurn = !ahead || (mayPay && !obstacleTo(need));
    if (isOurTurn) await this.approve(extra);
    if (isOurTurn && purchase.cover(need, extra)) return;
    // The whole queue waits for its first call, so those near the front ask often.
    const places = Number(max(1n, ahead / max(1n, purchase.limit)));
    yield Math.min(pollPause(since), ahead ? POLL_PER_PLACE_MS * places : MAX_POLL_MS);
  }

  #canRepeat(send: Send, reply: Reply): boolean {
    // The old id may have been served and forgotten, whatever our own clock says.
    if (reply.code === "meterline_expired") return !this.hasBegun && !this.isInDoubt;
    if (reply.failure && !send.method) return this.isInDoubt && !reply.failure.isTimeout;
    return isUndecided(send, reply);
  }

  #giveUp(send: Send, reply: Reply): Reply {
    if (reply.failure && send.method) {
      const message = `a payment could not be delivered to ${send.path}: ${String(reply.failure.error)}`;
      throw new PaymentError("unreachable", message);
    }
    if (reply.failure) throw reply.failure.error;
    const error = reply.settlement?.error;
    if (!error || error.code === "invalid_payment_requirements" || error.code === "meterline_closed") return reply;
    if (!this.isInDoubt || error.code === "settlement_pending") throw error;
    const message = `an order may have been taken before one was refused (${error.message})`;
    throw new PaymentError("settlement_pending", message);
  }

  #header(payload: Json): string {
    return encodeHeader({ x402Version: 2, accepted: this.purchase.terms.accepted, payload });
  }

  /** It tells nothing yet of a voucher that the total has reached, since another's receipt may cover that. */
  #tellOutcome(order: Order, { receipt }: Settlement, code?: string): void {
    // A server repeats a receipt to its call's later orders, in case the reply was lost.
    if (receipt && (this.#untold ?? order).amount) {
      this.#untold = undefined;
      this.#tell(paidBy(receipt), "paid", code, receipt);
    } else if (!this.#untold && this.purchase.settled < order.total) {
      // These two speak only of the call. Its voucher may still be waiting at the hub.
      const isRefused = code && code !== "meterline_closed" && code !== "meterline_running";
      this.#tell(order.amount, isRefused ? "refused" : "unknown", code);
    }
  }

  #tellUnknown(): void {
    const amount = this.#untold?.amount ?? 0n;
    this.#untold = undefined;
    this.#tell(amount, "unknown");
  }

  #tell(amount: bigint, status: Payment["status"], reason?: string, receipt?: string): void {
    const { provider } = this.purchase.terms;
    if (status !== "refused") this.purchase.noteTold(amount);
    if (amount) this.wallet.tell({ url: this.url, provider, amount, status, reason, receipt });
  }
}

function pollPause(since: number): number {
  return Math.min(MAX_POLL_MS, POLL_MS + (performance.now() - since) / 10);
}

/** A proxy in front of the gateway gives an error of its own for what it has lost or turned away. */
function isLost(send: Send, reply: Reply): boolean {
  const isProxyError = send.method ? reply.status >= 400 : PROXY_ERRORS.has(reply.status);
  return Boolean(reply.failure) || (isProxyError && !reply.settlement);
}

function timeToRun(reply: Reply): number {
  return RETRY_FOR_MS + (reply.settlement?.timeToRunMs ?? 0);
}

function standsCharged(reply: Reply): boolean {
  return reply.code === "meterline_closed" && reply.settlement?.bill?.charged !== "0";
}

export function isUndecided(send: Send, reply: Reply): boolean {
  return SEND_AGAIN.has(reply.code) || isLost(send, reply);
}
