// An agent's totals and limits: which total to sign next, and whether it may.
// This is "Choosing the next total" in docs/x402.md. It does no I/O, and keeps nothing on disk.

import { type Json, max, min, PaymentError, type Settlement, type Terms } from "./messages.js";
import { Unanswered } from "./unanswered.js";
import { type Binding, Signer, type Voucher } from "./voucher.js";

/** 1.00 of the currency. */
const DEFAULT_CEILING = 1_000_000n;

/** One voucher, as the wallet's callbacks see it. */
export interface Payment {
  /** The URL of the call that it is for. */
  readonly url: string;
  readonly provider: number;
  readonly amount: bigint;
  /** "proposed" for `approve`. For `onPayment`: "paid", "refused", or "unknown" if no answer said which. */
  readonly status: "proposed" | "paid" | "refused" | "unknown";
  /** The provider's `errorReason`, if it gave one. */
  readonly reason?: string;
  /** The hub's receipt in hex, as the provider passed it on. The wallet does not verify it. */
  readonly receipt?: string;
}

/** Amounts are in millionths of the currency. */
export interface WalletOptions {
  /** The most that the wallet will sign away in all. */
  budget: bigint | number;
  /** The most that it will sign away to any one provider. */
  perProvider?: bigint | number;
  /** The most that it will sign away for any one call. The default is 1,000,000. */
  perCall?: bigint | number;
  /** Such as ["https://api.example.com"]. With this, it pays at no other origin. */
  origins?: Iterable<string>;
  /** Such as "meterline:6c65646765723031". With this, it signs for no other ledger. */
  network?: string;
  /**
   * True if no other wallet signs for the account while this one lives. Guesses after a restart then cost nothing.
   * How much of the budget that saves was not measured. It is off because a hostile site
   * can take any amount from two such wallets that share an account. See journal/bug-g10-two-wallets.md.
   */
  exclusive?: boolean;
  /** Asked before each voucher is signed. Credit may make the voucher smaller than the amount that was approved. */
  approve?: (payment: Payment) => boolean | Promise<boolean>;
  /** Told of each voucher, once its outcome is known or the wallet has given up on it. */
  onPayment?: (payment: Payment) => unknown;
}

/** A voucher, on its way to the server at `origin`, that raises its pair's total from `start` by `amount`. */
export interface Step {
  readonly terms: Terms;
  readonly origin: string;
  readonly voucher: Voucher;
  readonly binding: Binding;
  readonly start: bigint;
  readonly amount: bigint;
  /** How much of the price it leaves to that server's credit. */
  readonly credit: bigint;
  /** What we took the pair's total to be, when we signed. */
  readonly believed: bigint;
  /** Only a step of 0 has one. It is empty in an inquiry. */
  readonly challenge?: string;
  /** Its call's early steps, which were left out when it was checked against the ceiling. */
  readonly replaced?: Step[];
  /** Whether it could have counted on credit, and pays the whole price to keep room under the ceiling. */
  readonly hasSparedCredit?: boolean;
  /** The totals that had been signed for calls which were given up. */
  readonly inherited?: Range[];
}

export function payloadOf({ voucher, amount, binding, challenge }: Step): Json {
  const { account, provider, total, signature } = voucher;
  const payload = {
    voucher: { account, provider: `${provider}`, total: `${total}`, signature },
    step: `${amount}`,
    binding,
  };
  return challenge === undefined ? payload : { ...payload, challenge };
}

/** How many of a pair's unanswered steps are remembered. */
const MAX_ABANDONED = 256;

type Range = readonly [start: bigint, end: bigint];

const pairKey = (terms: Terms) => `${terms.network}:${terms.provider}`;

class Pair {
  /** The highest total that the hub is known to have. */
  settled = 0n;
  /** The highest total that is known to be signed, and so may be spent. */
  highest = 0n;
  /** How much of `highest` is this wallet's doing. */
  spent = 0n;
  /** The ceilings of the calls that began at this pair, less all the new totals that they have signed. */
  room = 0n;
  /**
   * Whether a voucher that is shown to us next must be an earlier run's or our own. Another live wallet's would look
   * the same, so this holds only in an exclusive wallet, until the first word of where the pair stands.
   */
  fresh: boolean;
  /** The totals that were signed while it was fresh. */
  readonly guesses = new Set<bigint>();
  /** An earlier run had signed up to this total, so guesses count towards a ceiling only above it. */
  voidUpTo = 0n;
  /** The highest that `settled` has been. */
  peak = 0n;
  /** The totals above `peak` that this wallet has signed. */
  readonly own = new Set<bigint>();
  /** The highest total that another wallet, or an earlier run, is known to have signed. */
  foreign = 0n;
  /** Unanswered, in the order signed. */
  open: Step[] = [];
  /** Our estimate of our credit at each origin, over all of its instances. */
  readonly credit = new Map<string, bigint>();
  /** Whether the deposit fell short. A step on top of an open one would then wait in vain, and not be told why. */
  isUnfunded = false;
  /** The origins whose last step ended with no answer, or was given up on. */
  readonly failing = new Set<string>();
  /** What is left of the steps that another call's steps overlap. */
  readonly remainders = new WeakMap<Step, Range[]>();
  /** The steps that were refused for a gap below them, or that have taken on such a step's totals. */
  readonly early = new WeakSet<Step>();
  /** What a step has given in an exchange. It counts for both calls until those totals are signed again. */
  readonly given = new WeakMap<Step, Range[]>();
  /**
   * The steps that are neither open nor paid, while they count for totals that may be signed again.
   * Each has the lowest and the highest of those, so that thousands can be passed over quickly.
   */
  readonly unpaid = new Map<Step, Range>();
  /** The newest steps that ended with no answer, unless their calls have gone on. They may have landed. */
  abandoned: Step[] = [];
  /** The steps that were taken for lost, but are still unanswered and may yet land. */
  late: Step[] = [];

  constructor(isExclusive: boolean) {
    this.fresh = isExclusive;
  }

  nextStart(origin: string): bigint {
    if (this.isUnfunded) return this.settled;
    const hopeful = this.open.filter((step) => step.origin === origin || !this.failing.has(step.origin));
    const ends = new Map(hopeful.map((step) => [step.start, step.voucher.total]));
    let start = this.settled;
    for (let end; (end = ends.get(start));) start = end;
    return start;
  }

  /** The totals for which a step's call is the one to answer. */
  counted(step: Step): Range[] {
    return this.remainders.get(step) ?? [[step.start, step.voucher.total]];
  }

  towardsCeiling(step: Step): Range[] {
    return [...this.counted(step), ...(this.given.get(step) ?? [])];
  }

  unpaidNear({ start, voucher: { total } }: Step): Step[] {
    const near: Step[] = [];
    this.unpaid.forEach((span, it) => span[0] < total && start < span[1] && near.push(it));
    return near;
  }

  span(step: Step): Range {
    const ends = this.towardsCeiling(step).flat();
    return ends.length > 0 ? [ends.reduce(min), ends.reduce(max)] : [0n, 0n];
  }

  recount(step: Step, ranges: Range[]): void {
    this.remainders.set(step, ranges);
    if (this.unpaid.has(step)) this.unpaid.set(step, this.span(step));
  }

  /** A total can be charged only once. It counts for the step that is paid, or else for the last to end. */
  noteOverlaps(step: Step, isPaid: boolean): void {
    const others = this.open.filter(
      (it) => it !== step && it.start < step.voucher.total && step.start < it.voucher.total,
    );
    if (isPaid) {
      this.unpaid.delete(step);
      this.takeOver(step, [...others, ...this.unpaidNear(step)], [step, ...(step.replaced ?? [])]);
      this.remainders.delete(step);
      this.given.delete(step);
      this.early.delete(step);
      this.late = this.late.filter((it) => it.voucher.total <= step.start || step.voucher.total <= it.start);
    } else {
      for (const other of others) this.takeOver(other, [step], other.replaced ?? []);
      // To sign a finished call's totals again gave nothing away.
      if (step.inherited?.length) this.recount(step, difference(this.counted(step), step.inherited));
    }
  }

  /** A late step that has landed in the place of a refused one counts for its totals again, as if it were paid. */
  noteLateSteps(refused: Step, isInDoubt: boolean): void {
    const isAbove = refused.voucher.total > this.settled;
    for (const late of this.late) {
      const { total } = late.voucher;
      const hasLanded = isAbove ? total <= this.settled : total === this.settled && !isInDoubt;
      if (!(hasLanded && this.counted(refused).some(([start, end]) => start < total && late.start < end))) continue;
      // Another step with the same voucher may be the one that landed.
      if ([...this.open, ...this.late].every((it) => it === refused || it === late || it.voucher.total !== total)) {
        this.takeOver(late, [refused], [late, ...(late.replaced ?? [])]);
        this.given.delete(late);
        this.recount(late, [[late.start, total]]);
      }
    }
  }

  /** The totals of `step` stop counting for `others`, which take on as many from `inExchange` as it has. */
  takeOver(step: Step, others: Step[], inExchange: Step[]): void {
    const own: Range = [step.start, step.voucher.total];
    for (const other of others) {
      this.given.set(other, difference(this.given.get(other) ?? [], [own]));
      const kept = difference(this.counted(other), [own]);
      let owed = lengthOfUnion(this.counted(other)) - lengthOfUnion(kept);
      for (const giver of owed > 0n && !inExchange.includes(other) ? inExchange : []) {
        for (const [start, end] of difference(this.counted(giver), [own, ...kept])) {
          const size = min(owed, end - start);
          if (size === 0n) continue;
          kept.push([start, start + size]);
          this.remainders.set(giver, difference(this.counted(giver), kept.slice(-1)));
          this.given.set(giver, [...(this.given.get(giver) ?? []), [start, start + size]]);
          this.early.add(other);
          owed -= size;
        }
      }
      this.recount(other, kept);
    }
  }

  /** The steps are no longer open. */
  shut(steps: Step[], isPaid = false): void {
    const ended = new Set(steps);
    for (const step of isPaid ? [] : this.open) if (ended.has(step)) this.unpaid.set(step, this.span(step));
    this.unpaid.forEach((span, step) => span[1] <= this.settled && this.unpaid.delete(step));
    this.open = this.open.filter((step) => !ended.has(step));
  }

  spareCredit(origin: string): bigint {
    const countedOn = this.open.reduce((sum, step) => sum + (step.origin === origin ? step.credit : 0n), 0n);
    return max(0n, (this.credit.get(origin) ?? 0n) - countedOn);
  }

  /**
   * Keeps a running balance, which a report can raise but not lower.
   *
   * A report is of one instance. If a low one replaced the balance, we would keep paying another instance that has
   * plenty. A balance that is too high only makes a payment short, and that corrects it.
   */
  updateCredit(origin: string, { change = 0n, reported = 0n }): void {
    this.credit.set(origin, max((this.credit.get(origin) ?? 0n) + change, reported));
  }

  /** Moves on to a total that bears our signature. */
  adopt(total: bigint): void {
    // An earlier run had signed past all that this one has, so ours cost nothing.
    if (this.fresh && total > this.highest) this.spent = 0n;
    // A total that we did not guess is an earlier run's. One that we did may be our own voucher, sent back.
    if (this.fresh && !this.guesses.has(total)) {
      this.voidUpTo = min(total, this.highest);
      this.room += this.voidUpTo;
    }
    this.fresh = false;
    this.guesses.clear();
    if (total > this.peak) {
      if (!this.own.has(total)) this.foreign = total;
      this.peak = total;
      for (const it of this.own) if (it <= total) this.own.delete(it);
    }
    this.isUnfunded &&= total <= this.settled;
    this.settled = max(this.settled, total);
    this.highest = max(this.highest, total);
  }

  /** The steps that `behind` waited for in vain are lost or early too, so their totals can be signed again. */
  giveUpOnGap(behind: Step, total: bigint | undefined): void {
    // Totals never fall, so some server claimed a payment that it never made. Signing lower is harmless.
    if (total !== undefined && total < behind.believed && behind.believed === this.settled) this.settled = total;
    const place = this.open.indexOf(behind);
    // A newer step may have taken the lost one's place, on its way to the same dead server.
    const isLost = ({ start, origin }: Step, index: number) =>
      index < place ? start >= this.settled : start === this.settled && this.failing.has(origin);
    const lost = this.open.filter(isLost);
    for (const step of lost) if (step.start === this.settled) this.failing.add(step.origin);
    this.late = this.late.concat(lost.filter((step) => step !== behind));
    this.shut(lost);
  }
}

/** Signs an account's payments within its owner's limits. Share one among all of an agent's calls. */
export class Wallet {
  budget: bigint;
  perProvider: bigint;
  perCall: bigint;
  readonly origins?: ReadonlySet<string>;
  readonly network?: string;
  readonly exclusive: boolean;
  readonly approve: WalletOptions["approve"];
  readonly onPayment: WalletOptions["onPayment"];
  readonly unanswered = new Unanswered();
  readonly #signer: Signer;
  readonly #pairs = new Map<string, Pair>();
  /** The origins that have sent a false bill, and what was wrong with it. */
  readonly #blocked = new Map<string, string>();
  #spent = 0n;

  constructor(signer: Signer, options: WalletOptions) {
    const { budget, perProvider, perCall, origins, network, exclusive, approve, onPayment, ...others } = options;
    const [unknown] = Object.keys(others);
    if (unknown) throw new TypeError(`a wallet has no option "${unknown}"`);
    this.budget = limit("budget", budget);
    this.perProvider = limit("perProvider", perProvider ?? budget);
    this.perCall = limit("perCall", perCall ?? DEFAULT_CEILING);
    this.origins = origins == null ? undefined : new Set(Array.from(origins, canonicalOrigin));
    this.network = network;
    this.exclusive = exclusive === true;
    this.approve = approve;
    this.onPayment = onPayment;
    this.#signer = signer;
  }

  static fromKeyFile(path: string, { account, ...options }: WalletOptions & { account: string }): Wallet {
    return new Wallet(Signer.fromFile(path, account), options);
  }

  /** The most that this wallet can have cost so far. A refused voucher counts: it stays spendable. */
  get spent(): bigint {
    return this.#spent;
  }

  canPay(terms: Terms): boolean {
    return (this.network ?? terms.network) === terms.network;
  }

  /** Throws if the wallet will not pay at this origin. */
  checkOrigin(origin: string): void {
    if (this.origins && !this.origins.has(origin)) {
      throw new PaymentError("origin_not_allowed", `${origin} asks for payment, and is not in the wallet's origins`);
    }
    const fault = this.#blocked.get(origin);
    if (fault) {
      throw new PaymentError("false_bill", `the wallet no longer pays ${origin}, which sent a false bill: ${fault}`);
    }
  }

  /** Stops paying an origin that sent a false bill, for as long as this wallet lasts. */
  block(origin: string, fault: string): void {
    if (!this.#blocked.has(origin)) this.#blocked.set(origin, fault);
  }

  /**
   * Signs for the price less our credit at `origin`, or for exactly `amount`. Call `close` afterwards.
   *
   * `earlier` is all that was signed for the same call, which counts towards the ceiling. `most` is its highest
   * possible cost.
   */
  sign(terms: Terms, origin: string, amount?: bigint, earlier: readonly Step[] = [], most = 0n): Step {
    if (!this.canPay(terms)) {
      throw new PaymentError("unsupported_terms", `the provider is on ${terms.network}, not ${this.network}`);
    }
    this.checkOrigin(origin);
    const pair = this.#pairs.get(pairKey(terms)) ?? new Pair(this.exclusive);
    const usable = amount ? 0n : min(pair.spareCredit(origin), terms.price - 1n);
    const start = pair.nextStart(origin);
    const hasSparedCredit = this.#shouldSpareCredit(terms, pair, start, usable, most);
    const credit = hasSparedCredit ? 0n : usable;
    const total = start + (amount ?? terms.price - credit);
    const rise = max(0n, total - pair.highest);
    this.#checkBudgets(terms, pair, rise);
    // A total that is not new gives nothing more away, so it may take the place of an early step.
    const replaced = earlier.filter((step) => rise === 0n && pair.early.has(step));
    const counted = earlier.filter((step) => !replaced.includes(step));
    this.#checkCeiling(terms, [start, total], counted);
    this.#takeRoom(pair, rise, earlier);
    const voucher = this.#signer.sign(terms.ledger, terms.provider, total);
    const binding = this.#signer.bind(terms.ledger, terms.provider, total, origin);
    const believed = pair.settled;
    pair.abandoned = pair.abandoned.filter((it) => !earlier.includes(it) && it.voucher.total > pair.settled);
    const inherited = pair.abandoned.map((it): Range => [it.start, it.voucher.total]);
    const step = {
      terms,
      origin,
      voucher,
      binding,
      start,
      amount: total - start,
      credit,
      believed,
      replaced,
      hasSparedCredit,
      inherited,
    };
    pair.open.push(step);
    // Without the exchange, this call would count for more than its ceiling, and others could sign that anew.
    pair.takeOver(step, pair.unpaidNear(step), replaced);
    if (pair.fresh) pair.guesses.add(total);
    pair.own.add(total);
    pair.highest += rise;
    pair.spent += rise;
    this.#spent += rise;
    this.#pairs.set(pairKey(terms), pair);
    return step;
  }

  /** Whether a first step would be a guess that, if wrong, left no room in our limits for a call worth `most`. */
  shouldInquire(terms: Terms, most: bigint): boolean {
    const room = min(min(this.perCall, this.perProvider), this.budget - this.#spent);
    const isGuess = !this.exclusive && !this.#pairs.get(pairKey(terms))?.peak;
    return isGuess && terms.price <= room && room < terms.price + most;
  }

  /** Signs a total that is spent already, which costs nothing: to use credit alone, or with "" to inquire. */
  signNoStep(terms: Terms, origin: string, challenge: string): Step {
    this.checkOrigin(origin);
    const pair = this.#pairs.get(pairKey(terms)) ?? new Pair(this.exclusive);
    this.#pairs.set(pairKey(terms), pair);
    const total = pair.settled;
    const voucher = this.#signer.sign(terms.ledger, terms.provider, total);
    const binding = this.#signer.bind(terms.ledger, terms.provider, total, origin, challenge);
    const credit = challenge ? terms.price : 0n;
    return { terms, origin, voucher, binding, start: total, amount: 0n, credit, believed: total, challenge };
  }

  /** Takes in the answer to a step, or the lack of one. It is in doubt if an earlier copy may have been paid. */
  close(step: Step, settlement?: Settlement, isInDoubt = false): void {
    const pair = this.#pairs.get(pairKey(step.terms))!;
    // A step that came up short was charged too.
    const isPaid = Boolean(settlement && (!settlement.error || settlement.error.code === "meterline_short"));
    pair.late = pair.late.filter((it) => it !== step);
    if (settlement) {
      pair.noteOverlaps(step, isPaid);
      this.#learn(pair, step, settlement);
      if (!isPaid) pair.noteLateSteps(step, isInDoubt);
      // Only now, since this answer may come from a healthy instance behind the origin of a dead one.
      pair.failing.delete(step.origin);
    } else {
      pair.failing.add(step.origin);
      // Guesses have rules of their own.
      if (!pair.fresh) pair.abandoned = [...pair.abandoned, step].slice(-MAX_ABANDONED);
    }
    pair.shut([step], isPaid);
  }

  /**
   * What a provider could keep of one payment's steps, less the totals that count for other calls.
   *
   * It leaves out the totals that another wallet has signed past. Only the ceiling and the budgets limit those.
   */
  atStake(terms: Terms, steps: readonly Step[]): bigint {
    const pair = this.#pairs.get(pairKey(terms))!;
    const ranges = steps.flatMap((step) => pair.towardsCeiling(step));
    return lengthOfUnion(difference(ranges, [[0n, pair.foreign]]));
  }

  /** Whether another wallet has signed past the start of a step. */
  isOvertaken(step: Step): boolean {
    return this.#pairs.get(pairKey(step.terms))!.foreign > step.start;
  }

  /** Takes in a bill: how far the call's funds were above its charge, and the instance's credit afterwards. */
  noteBill(terms: Terms, origin: string, unused: bigint, credit: bigint): void {
    this.#pairs.get(pairKey(terms))!.updateCredit(origin, { change: unused, reported: credit });
  }

  #learn(pair: Pair, step: Step, { error, credit, total, newest, bill }: Settlement): void {
    if (!error) {
      pair.adopt(step.voucher.total);
    } else if (newest && this.#signer.signed(step.terms.ledger, step.terms.provider, newest.total, newest.signature)) {
      this.#spent -= pair.spent;
      pair.adopt(newest.total);
      this.#spent += pair.spent;
    }
    if (error?.code === "insufficient_funds") pair.isUnfunded = true;
    if (error?.code === "meterline_early") {
      pair.early.add(step);
      if (pair.open.includes(step)) pair.giveUpOnGap(step, total);
    }
    if (!error || error.code === "meterline_short") pair.updateCredit(step.origin, { change: -step.credit });
    // Beside a bill, the figure includes what the call did not use. `noteBill` takes that in.
    if (!bill) pair.updateCredit(step.origin, { reported: credit });
  }

  /**
   * A step that comes up short counts towards its call's ceiling, although other calls may spend it.
   *
   * The call could then start and be unable to finish. So unless there is room for that, credit is left until it
   * covers the price, or until the deposit or a budget does not.
   */
  #shouldSpareCredit({ price }: Terms, pair: Pair, start: bigint, credit: bigint, most: bigint): boolean {
    const step = price - credit;
    const isRisky = credit > 0n && step > 1n && price < most && price <= this.perCall && this.perCall < step + most;
    const room = min(this.budget - this.#spent, this.perProvider - pair.spent);
    return isRisky && !pair.isUnfunded && start + price - pair.highest <= room;
  }

  #checkBudgets(terms: Terms, pair: Pair, rise: bigint): void {
    for (const [name, limit, spent] of [
      ["total budget", this.budget, this.#spent],
      [`budget for provider ${terms.provider}`, this.perProvider, pair.spent],
    ] as const) {
      if (spent + rise > limit) {
        const message = `paying ${rise} more would pass the ${name}, with ${spent} of ${limit} spent`;
        throw new PaymentError("budget_spent", message);
      }
    }
    if (pair.highest + rise >= 2n ** 64n) {
      throw new PaymentError("unsupported_terms", "the price would take the pair's total past 64 bits");
    }
  }

  /** However totals move between calls, together they sign no more than the sum of their ceilings. */
  #takeRoom(pair: Pair, rise: bigint, earlier: readonly Step[]): void {
    const first = earlier.find((step) => step.amount > 0n);
    const home = first ? this.#pairs.get(pairKey(first.terms))! : pair;
    const room = home.room + (first ? 0n : this.perCall);
    if (rise > room) {
      const message = `this call and the wallet's others would take over ${this.perCall} each, which is its ceiling`;
      throw new PaymentError("over_ceiling", message);
    }
    home.room = room - rise;
  }

  /**
   * Adds up the ranges of totals that the call has signed for, counting an overlap once.
   *
   * Refused vouchers count, because a provider can keep a voucher that it says it refused.
   */
  #checkCeiling(terms: Terms, range: Range, earlier: readonly Step[]): void {
    const ranges = new Map([[pairKey(terms), [range]]]);
    for (const step of earlier) {
      const key = pairKey(step.terms);
      const pair = this.#pairs.get(key)!;
      if (!ranges.has(key)) ranges.set(key, []);
      ranges.get(key)!.push(...difference(pair.towardsCeiling(step), [[0n, pair.voidUpTo]]));
    }
    const signed = [...ranges.values()].reduce((sum, ofPair) => sum + lengthOfUnion(ofPair), 0n);
    if (signed > this.perCall) {
      const message = `this call would take ${signed} in all, and the wallet's ceiling on one call is ${this.perCall}`;
      throw new PaymentError("over_ceiling", message);
    }
  }
}

function difference(ranges: Range[], cuts: Range[]): Range[] {
  for (const [low, high] of cuts) {
    const parts = ranges.flatMap(([start, end]): Range[] => [
      [start, min(end, low)],
      [max(start, high), end],
    ]);
    ranges = parts.filter(([start, end]) => start < end);
  }
  return ranges;
}

function lengthOfUnion(ranges: Range[]): bigint {
  let length = 0n;
  let reached = 0n;
  for (const [start, end] of ranges.toSorted(([a], [b]) => Number(a - b))) {
    length += max(0n, end - max(start, reached));
    reached = max(reached, end);
  }
  return length;
}

function limit(name: string, value: bigint | number): bigint {
  if (/^\d+$/.test(String(value))) return BigInt(value);
  throw new RangeError(`${name} must be a whole number of millionths, 0 or more, not ${value}`);
}

/** Writes an origin as a binding does: in lower case, with no default port and no trailing slash. */
function canonicalOrigin(origin: string): string {
  const url = URL.canParse(origin) ? new URL(origin) : undefined;
  if (url && /^https?:$/.test(url.protocol) && url.href === `${url.origin}/` && !origin.includes("*"))
    return url.origin;
  throw new RangeError(`origins must be a list like ["https://api.example.com"], but it has "${origin}"`);
}
