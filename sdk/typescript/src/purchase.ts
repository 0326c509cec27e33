// The wallet's rules: which total a call signs, whether it may, and when it waits for the wallet's other calls.
//
// This is "Choosing the total" in docs/x402.md, and sdk/wallet-cases.txt has examples. Its only I/O is the budget file.

import type { BudgetFile } from "./budget-file.js";
import type { CallName } from "./call-name.js";
import { BALANCE_SEQ } from "./inquiry.js";
import {
  billsByUsage,
  type Json,
  max,
  min,
  PaymentError,
  type Report,
  type Settlement,
  type Terms,
  whole,
} from "./messages.js";
import { Pair, Site, Spending, Standing } from "./pair.js";
import { newCallId, type Signer } from "./voucher.js";

/**
 * A site could keep each voucher and call the order short. So beyond its limit, a call signs only this many times
 * the most that it can cost.
 */
const MAX_EXTRA_COSTS = 4n;
/** After a sign of another wallet, this many calls ask what is needed before they raise the total. */
const SHARED_FOR_CALLS = 16;
/** No call waits for a stream that its program has not read for this long. */
export const UNREAD_MS = 1000;
/** How long a provider's word on the deposit lets streams start, and how long it holds one back. */
const AMPLE_FOR_MS = 60_000;
const SCARCE_FOR_MS = 2000;

/** What all of a wallet's calls share. */
export interface Limits {
  readonly budget?: bigint;
  readonly perRun?: bigint;
  readonly perProvider?: bigint;
  readonly perCall: bigint;
  readonly exclusive: boolean;
  spent: bigint;
  spentInRun: bigint;
  /** The first network on which a payment was taken. */
  paidOn?: string;
  /** The streams that have a limit and have not ended, at all providers. */
  readonly streams: Set<Purchase>;
  /** By network and id. */
  readonly providers: Map<string, Provider>;
  readonly budgetFile?: BudgetFile;
}

type Budget = [name: string, limit: bigint, spent: bigint];

/** Those that all providers share. */
function sharedBudgets({ budget, spent, perRun, spentInRun }: Limits): Budget[] {
  return [...budgetIfAny("total budget", budget, spent), ...budgetIfAny("budget for this run", perRun, spentInRun)];
}

function budgetIfAny(name: string, limit: bigint | undefined, spent: bigint): Budget[] {
  return limit === undefined ? [] : [[name, limit, spent]];
}

function leftOf(budgets: Budget[]): bigint {
  return budgets.map(([, limit, spent]) => limit - spent).reduce((a, b) => min(a, b));
}

/** Saves that the wallet is about to make this rise to `high`, or else that the key has signed all of that. */
export function updateBudgetFile(limits: Limits, pair = "", account = "", high = 0n, rise = 0n): void {
  if (!limits.budgetFile) return;
  const before = limits.budgetFile.totals.get(pair) ?? 0n;
  limits.budgetFile.update(pair && `${pair} ${account} ${high - (rise || high)} ${high}`);
  limits.spent = 0n;
  for (const [key, total] of limits.budgetFile.totals) {
    getOrAdd(limits.providers, key, Provider).spending.setTotal(total, key === pair ? min(rise, total - before) : 0n);
    limits.spent += total;
  }
}

/** A pair, and its calls that have not ended. */
export class Purchases extends Pair {
  /** Those that have a limit, and are not waiting. */
  readonly active = new Set<Purchase>();
  /** Those that wait for the others, in the order of their turns. */
  readonly waiting: Purchase[] = [];
}

export class Provider {
  readonly spending = new Spending();
  /** By account. There are several only after a move. */
  readonly pairs = new Map<string, Purchases>();
  /** By origin. */
  readonly sites = new Map<string, Site>();
}

function getOrAdd<T>(map: Map<string, T>, key: string, Kind: new () => T): T {
  if (!map.has(key)) map.set(key, new Kind());
  return map.get(key)!;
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
  name?: CallName;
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
  /** From when its stream may have been left for good: at once before its first read, and later after a pause. */
  mayBeLeftAt = Infinity;
  #billed = 0n;
  readonly #limits: Limits;
  #signer!: Signer;
  #pair!: Purchases;
  #standing!: Standing;
  #hasFollowed = false;
  readonly #provider: Provider;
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
  constructor(limits: Limits, signer: Signer, terms: Terms, origin: string, used: bigint) {
    this.terms = terms;
    this.most = terms.price;
    this.#limits = limits;
    this.#origin = origin;
    this.#provider = getOrAdd(limits.providers, terms.pair, Provider);
    this.#site = getOrAdd(this.#provider.sites, origin, Site);
    this.#payFrom(this.#site.signer ?? signer);
    this.#usedElsewhere = used;
    this.#spentAtStart = this.#provider.spending.total;
    this.#releasesSeen = this.#pair.releases;
    this.renewId();
  }

  #payFrom(signer: Signer): void {
    this.#signer = signer;
    this.#pair = getOrAdd(this.#provider.pairs, signer.account, Purchases);
    this.#standing = getOrAdd(this.#pair.standings, this.#origin, Standing);
  }

  /** The account to go on from, if the settlement proves that this one has moved there. */
  destination(settlement: Settlement): string | undefined {
    const { account } = this.#signer.afterMoves(this.terms.ledger, settlement.moves);
    return this.#hasFollowed || account === this.#signer.account ? undefined : account;
  }

  /**
   * Pays this origin from that account from now on. Returns what `takeUntold` would of the old one.
   *
   * What the call has signed stays spendable, so only the unused part of its limit gives room in the new pair.
   */
  follow(account: string): bigint {
    if (this.#hasEnded) return 0n;
    this.#pair.active.delete(this);
    this.#pair.releases++;
    const [room, untold] = [this.#pair.removeLimit(this.limit), this.takeUntold()];
    this.#payFrom(this.#signer.forAccount(account));
    [this.#site.signer, this.#site.askedAt, this.#hasFollowed] = [this.#signer, -Infinity, true];
    this.#pair.limits += this.limit;
    this.#pair.room += room;
    this.#need = this.#highestNeed = 0n;
    this.setLimit(this.limit);
    return untold;
  }

  noteRoute(method: string, path: string): void {
    [this.#site.method, this.#site.path] = [method, path];
  }

  /** A named call never takes a random id, which its retry could not find. */
  replaceExpiredId(): void {
    const later = this.name?.afterExpiry(Date.now() + this.#site.skewMs);
    const why = "the provider takes no id of this Idempotency-Key: check the clock that made it, and retry in a minute";
    if (!later) throw new PaymentError("meterline_expired", why);
    this.renewId(later);
  }

  /** A named call that has failed for good must not keep the same request from being made again. */
  noteFailure(): void {
    if (this.name) this.#site.noteFailure(this.name);
  }

  renewId(name?: CallName): void {
    const known = name && this.#site.names.get(name.digest);
    this.name = known && known.unixMs >= name.unixMs ? known : name;
    this.id = this.name?.id() ?? newCallId(Date.now() + this.#site.skewMs);
    if (this.name) this.#seq = 0;
    this.#site.unanswered.delete(this.id);
    this.#site.deferred.delete(this.id);
  }

  /** The most that it can have used of its ceiling. */
  get used(): bigint {
    const signed = this.#provider.spending.total - this.#spentAtStart;
    return this.#usedElsewhere + max(min(this.#highestLimit + this.#extra, signed), this.#billed);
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
    const wanted = pair.wanted(this.#standing) ?? 0n;
    const guess = min(wanted - pair.allowed, pair.room);
    const mayGuess = rise > 0n && guess > 0n && this.mayGuess(rise) && !this.#mayHaveUnreadBill();
    if (mayGuess && !this.#overBudget(guess)) this.#count(guess);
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
    const unanswered = this.#site.listUnanswered(performance.now(), this.name?.previousId());
    this.#seq = Math.max(this.#seq + 1, this.name?.seq() ?? 0);
    const call = { call: this.id, seq: this.#seq, unanswered };
    const signed = this.#signer.order(this.terms.ledger, this.terms.provider, total, this.#origin, this.limit, call);
    const payload = this.mayBeQueued ? { ...signed, reserve: String(this.reserve) } : signed;
    return {
      payload,
      total,
      amount: max(0n, total - pair.settled),
      billed: pair.billed,
      version: this.#standing.version,
    };
  }

  /** Takes in the reply to an order. It adopts a higher total only under the wallet's own signature. */
  hear(order: Order, { report, bill, error, nowMs }: Settlement): void {
    if (nowMs) this.#site.skewMs = nowMs - Date.now();
    if (!report) return;
    const [pair, standing, { ledger, provider }] = [this.#pair, this.#standing, this.terms];
    const { total, signature } = report;
    if (total > pair.settled && (total === order.total || this.#signer.signed(ledger, provider, total, signature))) {
      // The first that a wallet hears may be of its own earlier run.
      const hasHistory = [...pair.standings.values()].some((it) => it.version);
      if (total > pair.allowed && hasHistory) pair.sharedFor = SHARED_FOR_CALLS;
      this.#limits.paidOn ??= this.terms.network;
      pair.settled = total;
      pair.allowed = max(total, pair.allowed);
    }
    // A fixed price has no bill, and may be in the standing. Only a base that is too low corrects itself.
    const mayBeCharged = standing.base === undefined && !error && !billsByUsage(this.terms);
    const billed = mayBeCharged && !bill ? this.limit : (whole(bill?.charged) ?? 0n);
    standing.hear(report, order.billed + min(billed, this.#highestLimit), order.version);
    this.#need = report.need ?? 0n;
    for (const call of report.ended) this.#site.unanswered.delete(call);
  }

  get settled(): bigint {
    return this.#pair.settled;
  }

  noteTold(amount: bigint): void {
    this.#pair.untold -= amount;
  }

  awaitReceipts(more: number): void {
    this.#pair.receiptsAwaited += more;
  }

  /** Once no call is open: what the wallet may have paid, although no receipt has covered it. */
  takeUntold(): bigint {
    const pair = this.#pair;
    if (pair.limits || pair.receiptsAwaited) return 0n;
    const amount = max(0n, pair.untold - (pair.allowed - pair.settled));
    pair.untold = max(0n, pair.untold - amount);
    return amount;
  }

  noteDue(): void {
    this.#pair.releases++;
  }

  /** Has later orders tell the server that no answer came, so that it ends the call or takes its charge back. */
  giveUp(isMetered = false): void {
    // To list a model's call would drop its due answer, which a retry would have made again.
    if (this.name && billsByUsage(this.terms) && !isMetered) this.#site.giveUpLater(this.id);
    else this.#site.giveUp(this.id);
  }

  /** `charge` is undefined if it is unknown. */
  end(charge: bigint | undefined, hadFunds = true): void {
    const pair = this.#pair;
    if (this.#hasEnded) return;
    this.#hasEnded = true;
    this.#limits.streams.delete(this);
    pair.active.delete(this);
    pair.removeLimit(this.limit);
    this.#billed = min(charge ?? this.#highestLimit, this.#highestLimit);
    pair.billed += this.#billed;
    if (hadFunds) pair.releases++;
    pair.sharedFor = Math.max(0, pair.sharedFor - 1);
    if (charge === undefined) this.#standing.replaceBase();
  }

  /**
   * Sets its first limit, unless it shares money with streams under way that could not finish them all.
   *
   * Otherwise it returns what is short, or that the provider must be asked about the deposit.
   */
  startStream(): "started" | "ask" | "budget" | "deposit" {
    const [limits, provider, { mostSpent, askedAt }] = [this.#limits, this.#provider, this.#site];
    const all = [...limits.streams];
    const here = all.filter((it) => it.#provider === provider);
    const [left, leftHere] = [leftOf(sharedBudgets(limits)), leftOf(this.#budgets())];
    if (this.#starves(all, left) || this.#starves(here, leftHere)) return "budget";
    // A provider keeps enough for its own streams, but cannot see what the wallet does elsewhere.
    if (this.#starves(all, 0n) && (here.length < all.length || this.#recentElsewhere())) {
      const isScarce = mostSpent !== undefined && this.#starves(all, mostSpent - limits.spent);
      if (performance.now() - askedAt > (isScarce ? SCARCE_FOR_MS : AMPLE_FOR_MS)) return "ask";
      if (isScarce) return "deposit";
    }
    limits.streams.add(this);
    this.#isStream = true;
    this.setLimit(this.terms.price);
    return "started";
  }

  /** The payload that asks what is left of the deposit. */
  signInquiry(): Json {
    const call = { call: this.id, seq: BALANCE_SEQ, unanswered: this.#site.listUnanswered() };
    return this.#signer.order(this.terms.ledger, this.terms.provider, 0n, this.#origin, 0n, call);
  }

  /** The payload of an inquiry that only says that the call's caller has left it. */
  signLeaving(): Json {
    const call = { call: newCallId(Date.now() + this.#site.skewMs), seq: BALANCE_SEQ, unanswered: [this.id] };
    return this.#signer.order(this.terms.ledger, this.terms.provider, 0n, this.#origin, 0n, call);
  }

  /** What cannot be learnt holds no stream back. */
  hearDeposit(report?: Report): void {
    [this.#site.mostSpent, this.#site.askedAt] = [undefined, performance.now()];
    if (report?.available === undefined) return;
    const unseen = max(0n, this.#pair.allowed - report.total) + this.#recentElsewhere();
    this.#site.mostSpent = this.#limits.spent + report.available - unseen;
  }

  #starves(streams: Purchase[], left: bigint): boolean {
    const [pair, wanted] = [this.#pair, this.#pair.wanted(this.#standing)];
    const unpaid = wanted === undefined ? pair.room : wanted - pair.allowed;
    let rest = streams.reduce((sum, it) => sum + it.reserve - it.limit, min(this.most, this.#limits.perCall));
    for (const other of new Set(streams.map((it) => it.#pair))) if (other !== pair) rest += other.room;
    return unpaid + rest > max(0n, left) && !streams.every((it) => it.#isUnread());
  }

  #recentElsewhere(): bigint {
    const others = [...this.#limits.providers.values()].filter((it) => it !== this.#provider);
    return others.reduce((sum, it) => sum + it.spending.recent(), 0n);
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

  /** A stream that nobody reads may have ended, and left its limit as credit. */
  #mayHaveUnreadBill(): boolean {
    const now = performance.now();
    return [...this.#pair.active].some((it) => it !== this && it.mayBeLeftAt <= now);
  }

  #isUnread(): boolean {
    return performance.now() - this.unreadSince > UNREAD_MS;
  }

  #count(rise: bigint): void {
    const [limits, { spending }] = [this.#limits, this.#provider];
    if (limits.budgetFile && rise) {
      updateBudgetFile(limits, this.terms.pair, this.#signer.account, this.#pair.allowed + rise, rise);
      if (leftOf(this.#budgets()) < 0n) {
        throw new PaymentError("budget_spent", "another wallet with the same budget file has just spent the rest");
      }
    } else {
      spending.add(rise);
      limits.spent += rise;
    }
    limits.spentInRun += rise;
    this.#pair.allowed += rise;
    this.#pair.room -= rise;
    this.#pair.untold += rise;
  }

  #budgets(): Budget[] {
    const [name, { total }] = [`budget for provider ${this.terms.provider}`, this.#provider.spending];
    return [...sharedBudgets(this.#limits), ...budgetIfAny(name, this.#limits.perProvider, total)];
  }

  #overBudget(rise: bigint): PaymentError | undefined {
    const file = this.#limits.budgetFile;
    if (file && rise > 0n) {
      const signed = [this.terms.pair, this.#signer.account, this.#pair.allowed] as const;
      if (file.lacks(...signed)) updateBudgetFile(this.#limits, ...signed);
      else updateBudgetFile(this.#limits);
    }
    for (const [name, limit, spent] of this.#budgets()) {
      if (rise > 0n && spent + rise > limit) {
        const where = file && name === "total budget" ? ` (${file.path} counts all runs)` : "";
        const message = `paying ${rise} more would pass the ${name}, with ${spent} of ${limit} spent${where}`;
        return new PaymentError("budget_spent", message, min(rise, spent + rise - limit));
      }
    }
    if (this.#pair.allowed + rise < 2n ** 64n) return undefined;
    return new PaymentError("unsupported_terms", "the price would take the pair's total past 64 bits");
  }

  #overCeiling(amount: bigint): PaymentError | undefined {
    const [inAll, ceiling] = [this.#usedElsewhere + this.#extra + amount, this.#limits.perCall];
    const message = `this call would take ${inAll} in all, and the wallet's ceiling on one call is ${ceiling}`;
    return inAll > ceiling ? new PaymentError("over_ceiling", message, inAll - ceiling) : undefined;
  }
}
