// The wallet's rules: which total a call signs, whether it may, and when it waits for the wallet's other calls.
//
// This is "Choosing the total" in docs/x402.md, and sdk/wallet-cases.txt has examples. It does no I/O.

import { billsByUsage, type Json, max, min, PaymentError, type Settlement, type Terms, whole } from "./messages.js";
import { Pair, Site } from "./pair.js";
import { newCallId, type Signer } from "./voucher.js";

/**
 * A site could keep each voucher and call the order short. So beyond its limit, a call signs only this many times
 * the most that it can cost.
 */
const MAX_EXTRA_COSTS = 4n;
/** After a sign of another wallet, this many calls ask what is needed before they raise the total. */
const SHARED_FOR_CALLS = 16;
/** No call waits for a stream that its program has not read for this long. */
const UNREAD_MS = 1000;

/** What all of a wallet's calls share. */
export interface Limits {
  readonly budget: bigint;
  readonly perProvider: bigint;
  readonly perCall: bigint;
  readonly exclusive: boolean;
  spent: bigint;
  /** The streams that have a limit and have not ended, at all providers. */
  readonly streams: Set<Purchase>;
}

/** A pair, and its calls that have not ended. */
export class Purchases extends Pair {
  /** Those that have a limit, and are not waiting. */
  readonly active = new Set<Purchase>();
  /** Those that wait for the others, in the order of their turns. */
  readonly waiting: Purchase[] = [];
}

/** A signed payload, and what the wallet knew when it signed. */
export interface Order {
  readonly payload: Json;
  readonly total: bigint;
  /** The most that its voucher can pay. */
  readonly amount: bigint;
  readonly billed: bigint;
  readonly version: number;
}

/** One call's part in a wallet's totals. Call `end` when the call is over. */
export class Purchase {
  terms: Terms;
  id = "";
  /** The highest cost that the call can have. */
  most: bigint;
  /** The most that its orders let it be charged. */
  limit = 0n;
  /** The total of its next order. */
  total = 0n;
  /** Whether the server may queue it behind the streams under way. */
  mayBeQueued = true;
  /** Since when its program has left its stream unread. */
  unreadSince = Infinity;
  readonly #limits: Limits;
  readonly #signer: Signer;
  readonly #pair: Purchases;
  readonly #origin: string;
  readonly #site: Site;
  readonly #usedElsewhere: bigint;
  readonly #openedAt = performance.now();
  readonly #spentAtStart: bigint;
  #highestLimit = 0n;
  /** While it is short, its part of the total ends at `#need`, and is as large as its limit's last rise. */
  #need = 0n;
  #lastRise = 0n;
  /** How far it has raised `allowed` beyond the open calls' limits. */
  #extra = 0n;
  #highestNeed = 0n;
  #seq = 0;
  #releasesSeen: number;
  #rank = 0;
  #isStream = false;
  #hasEnded = false;

  /** `used` is how much of the ceiling the call has used at another provider. */
  constructor(limits: Limits, signer: Signer, pair: Purchases, terms: Terms, origin: string, used: bigint) {
    this.terms = terms;
    this.most = terms.price;
    this.#limits = limits;
    this.#signer = signer;
    this.#pair = pair;
    this.#origin = origin;
    this.#site = pair.sites.get(origin) ?? new Site();
    pair.sites.set(origin, this.#site);
    this.#usedElsewhere = used;
    this.#spentAtStart = pair.spent;
    this.#releasesSeen = pair.releases;
    this.renewId();
  }

  noteRoute(method: string, path: string): void {
    [this.#site.method, this.#site.path] = [method, path];
  }

  renewId(): void {
    this.id = newCallId(Date.now() + this.#site.skewMs);
  }

  /** The most that it can have used of its ceiling. */
  get used(): bigint {
    return this.#usedElsewhere + min(this.#highestLimit + this.#extra, this.#pair.spent - this.#spentAtStart);
  }

  /** The highest limit that a stream can reach. Any other call is free if its money runs out, and has none. */
  get reserve(): bigint {
    return this.#isStream ? min(this.most, this.#limits.perCall) : 0n;
  }

  /** Throws if the ceiling forbids it. The next order's total is a guess at what funds it, or else is free. */
  setLimit(limit: bigint): void {
    const [pair, rise] = [this.#pair, limit - this.limit];
    if (this.#hasEnded) return;
    const error = rise > 0n && this.#overCeiling(limit);
    if (error) throw error;
    this.limit = limit;
    this.#highestLimit = max(limit, this.#highestLimit);
    if (rise > 0n) this.#lastRise = rise;
    pair.limits += rise;
    pair.room += rise;
    pair.active.add(this);
    const wanted = pair.wanted(this.#site) ?? 0n;
    const guess = min(wanted - pair.allowed, pair.room);
    if (rise > 0n && guess > 0n && this.mayGuess(rise) && !this.#overBudget(guess)) this.#count(guess);
    this.total = min(wanted, pair.allowed);
  }

  /** How far that total is beyond what the open calls' limits pay for. */
  extraFor(total: bigint): bigint {
    return total > this.#pair.allowed ? max(0n, total - this.#pair.allowed - this.#pair.room) : 0n;
  }

  /** How much of the rise to that total is not known to be for this wallet's own calls. */
  beyondOwnParts(total: bigint): bigint {
    let [reached, beyond] = [this.#pair.allowed, 0n];
    const short = [...this.#pair.active].filter((it) => reached < it.#need && it.#need <= total);
    for (const it of short.toSorted((a, b) => Number(a.#need - b.#need))) {
      beyond += max(0n, it.#need - it.#lastRise - reached);
      reached = it.#need;
    }
    return beyond + max(0n, total - reached);
  }

  /** Why the call may not sign that total, if so. */
  obstacleTo(total: bigint): PaymentError | undefined {
    const extra = this.extraFor(total);
    const error = this.#overBudget(total - this.#pair.allowed) ?? this.#overCeiling(this.limit + extra);
    if (error || !extra || this.#extra + extra <= MAX_EXTRA_COSTS * this.most) return error;
    const message = `the provider asks for ${this.#extra + extra} more than the call's limit of ${this.limit}`;
    return new PaymentError("meterline_short", message);
  }

  /** Whether the ceiling would still allow the most that the call can cost, if this much were wasted. */
  canSpare(amount: bigint): boolean {
    return !this.#overCeiling(this.most + amount);
  }

  /** Makes that the next order's total, if it may. Returns whether that is news, and so worth sending at once. */
  cover(total: bigint, mostExtra: bigint): boolean {
    const [pair, extra] = [this.#pair, this.extraFor(total)];
    if (this.#hasEnded || extra > mostExtra || this.obstacleTo(total)) return false;
    if (extra) {
      this.#extra += extra;
      pair.room += extra;
      pair.sharedFor = SHARED_FOR_CALLS;
    }
    this.#count(max(0n, total - pair.allowed));
    const isNew = total > this.#highestNeed;
    this.total = total;
    this.#highestNeed = max(total, this.#highestNeed);
    return isNew;
  }

  /** Makes the next order's voucher one that is spent already. */
  dropGuess(): void {
    this.total = min(this.total, this.#pair.settled);
  }

  sign(pays = true): Order {
    const [pair, total] = [this.#pair, pays ? this.total : 0n];
    this.#releasesSeen = pair.releases;
    const call = { call: this.id, seq: ++this.#seq, unanswered: this.#site.listUnanswered() };
    const signed = this.#signer.order(this.terms.ledger, this.terms.provider, total, this.#origin, this.limit, call);
    const payload = this.mayBeQueued ? { ...signed, reserve: String(this.reserve) } : signed;
    return { payload, total, amount: max(0n, total - pair.settled), billed: pair.billed, version: this.#site.version };
  }

  /** Takes in the reply to an order. It adopts a higher total only under the wallet's own signature. */
  hear(order: Order, { report, bill, error, nowMs }: Settlement): void {
    if (nowMs) this.#site.skewMs = nowMs - Date.now();
    if (!report) return;
    const [pair, site, { ledger, provider }] = [this.#pair, this.#site, this.terms];
    const { total, signature } = report;
    if (total > pair.settled && (total === order.total || this.#signer.signed(ledger, provider, total, signature))) {
      // The first that a wallet hears may be of its own earlier run.
      if (total > pair.allowed && [...pair.sites.values()].some((it) => it.version)) pair.sharedFor = SHARED_FOR_CALLS;
      pair.settled = total;
      pair.allowed = max(total, pair.allowed);
    }
    // A fixed price has no bill, and may be in the standing. Only a base that is too low corrects itself.
    const mayBeCharged = site.base === undefined && !error && !billsByUsage(this.terms);
    const billed = mayBeCharged && !bill ? this.limit : (whole(bill?.charged) ?? 0n);
    site.hear(report, order.billed + min(billed, this.#highestLimit), order.version);
    this.#need = report.need ?? 0n;
    for (const call of report.ended) site.unanswered.delete(call);
  }

  get settled(): bigint {
    return this.#pair.settled;
  }

  noteTold(amount: bigint): void {
    this.#pair.untold -= amount;
  }

  /** Once no call is open: what the wallet may have paid, although no receipt has covered it. */
  takeUntold(): bigint {
    const pair = this.#pair;
    if (pair.limits) return 0n;
    const amount = max(0n, pair.untold - (pair.allowed - pair.settled));
    pair.untold = max(0n, pair.untold - amount);
    return amount;
  }

  noteDue(): void {
    this.#pair.releases++;
  }

  /** Has later orders tell the server that no answer came, so that it ends the call or takes its charge back. */
  giveUp(): void {
    this.#site.giveUp(this.id);
  }

  /** `charge` is undefined if it is unknown. */
  end(charge: bigint | undefined, hadFunds = true): void {
    const pair = this.#pair;
    if (this.#hasEnded) return;
    this.#hasEnded = true;
    this.#limits.streams.delete(this);
    pair.active.delete(this);
    pair.limits -= this.limit;
    pair.room = pair.limits ? min(pair.room, pair.limits) : 0n;
    pair.billed += min(charge ?? this.#highestLimit, this.#highestLimit);
    if (hadFunds) pair.releases++;
    pair.sharedFor = Math.max(0, pair.sharedFor - 1);
    if (charge === undefined) this.#site.replaceBase();
  }

  /** Sets its first limit, unless it shares a budget with streams under way that could not finish them all. */
  startStream(): boolean {
    const [limits, pair] = [this.#limits, this.#pair];
    const wanted = pair.wanted(this.#site);
    const unpaid = wanted === undefined ? pair.room : wanted - pair.allowed;
    for (const [streams, left] of [
      [Array.from(limits.streams), limits.budget - limits.spent],
      [[...limits.streams].filter((it) => it.#pair === pair), limits.perProvider - pair.spent],
    ] as const) {
      let rest = streams.reduce((sum, it) => sum + it.reserve - it.limit, min(this.most, limits.perCall));
      for (const other of new Set(streams.map((it) => it.#pair))) if (other !== pair) rest += other.room;
      if (unpaid + rest > max(0n, left) && !streams.every((it) => it.#isUnread())) return false;
    }
    limits.streams.add(this);
    this.#isStream = true;
    this.setLimit(this.terms.price);
    return true;
  }

  joinQueue(hasBegun: boolean): void {
    const { active, waiting } = this.#pair;
    this.#rank = Number(hasBegun) + Number(this.limit > 0n);
    active.delete(this);
    waiting.push(this);
    waiting.sort((a, b) => b.#rank - a.#rank || a.#openedAt - b.#openedAt);
  }

  leaveQueue(): void {
    const { active, waiting } = this.#pair;
    waiting.splice(waiting.indexOf(this), 1);
    if (!this.#hasEnded) active.add(this);
  }

  isFirstInQueue(): boolean {
    return this.#pair.waiting[0] === this;
  }

  /** Whether another call has released funds since this one's last order. */
  mayHaveFunds(): boolean {
    return this.#releasesSeen !== this.#pair.releases;
  }

  /** Whether no other call is making progress, so that to wait is of no use. */
  isAlone(): boolean {
    return [...this.#pair.active].every((it) => it === this || it.#isUnread());
  }

  /** Whether there are other calls under way, and all are streams that nobody reads. */
  waitsForUnread(): boolean {
    return this.#pair.active.size > 0 && this.isAlone();
  }

  /** A guess that another wallet has overtaken is wasted, and still counts. Asking first costs one request. */
  mayGuess(rise: bigint): boolean {
    return this.#limits.exclusive || (!this.#pair.sharedFor && this.canSpare(rise));
  }

  #isUnread(): boolean {
    return performance.now() - this.unreadSince > UNREAD_MS;
  }

  #count(rise: bigint): void {
    this.#pair.allowed += rise;
    this.#pair.room -= rise;
    this.#pair.spent += rise;
    this.#pair.untold += rise;
    this.#limits.spent += rise;
  }

  #overBudget(rise: bigint): PaymentError | undefined {
    for (const [name, limit, spent] of [
      ["total budget", this.#limits.budget, this.#limits.spent],
      [`budget for provider ${this.terms.provider}`, this.#limits.perProvider, this.#pair.spent],
    ] as const) {
      if (rise > 0n && spent + rise > limit) {
        const message = `paying ${rise} more would pass the ${name}, with ${spent} of ${limit} spent`;
        return new PaymentError("budget_spent", message);
      }
    }
    if (this.#pair.allowed + rise < 2n ** 64n) return undefined;
    return new PaymentError("unsupported_terms", "the price would take the pair's total past 64 bits");
  }

  #overCeiling(amount: bigint): PaymentError | undefined {
    const [inAll, ceiling] = [this.#usedElsewhere + this.#extra + amount, this.#limits.perCall];
    const message = `this call would take ${inAll} in all, and the wallet's ceiling on one call is ${ceiling}`;
    return inAll > ceiling ? new PaymentError("over_ceiling", message) : undefined;
  }
}
