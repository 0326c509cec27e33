// An agent's totals and budgets: which total to sign next, and whether it may.
// This is "Choosing the next total" in docs/x402.md. It does no I/O, and keeps nothing on disk.

import { type Json, PaymentError, type Settlement, type Terms } from "./messages.js";
import { Signer, type Voucher } from "./voucher.js";

/** An unanswered step is forgotten after this long. The stock x402 clients never report a network error. */
const FORGET_AFTER_MS = 60_000;

/** Amounts are in millionths. */
export interface WalletOptions {
  /** The most that the wallet will sign away in all. */
  budget: bigint | number;
  /** The most that it will sign away to any one provider. */
  perProvider?: bigint | number;
  /** Such as "meterline:6c65646765723031". With this, it signs for no other ledger. */
  network?: string;
}

/** A voucher, on its way to the server at `origin`, that raises its pair's total from `start`. */
export interface Step {
  readonly terms: Terms;
  readonly origin: string;
  readonly voucher: Voucher;
  readonly start: bigint;
  /** How much of the price it leaves to that server's credit. */
  readonly credit: bigint;
  /** What we took the pair's total to be, when we signed. */
  readonly believed: bigint;
  readonly signedAt: number;
}

export function payloadOf({ voucher, start }: Step): Json {
  const { account, provider, total, signature } = voucher;
  return { voucher: { account, provider: `${provider}`, total: `${total}`, signature }, step: `${total - start}` };
}

const max = (a: bigint, b: bigint) => (a > b ? a : b);
const min = (a: bigint, b: bigint) => (a < b ? a : b);
const pairKey = (terms: Terms) => `${terms.network}:${terms.provider}`;

class Pair {
  /** The highest total that the hub is known to have. */
  settled = 0n;
  /** The highest total that is known to be signed, and so may be spent. */
  highest = 0n;
  /** How much of `highest` is this wallet's doing. */
  spent = 0n;
  /** Until the first word of where the pair stands. */
  fresh = true;
  /** Unanswered, in the order signed. */
  open: Step[] = [];
  /** What each server last said that it owes us. */
  readonly credit = new Map<string, bigint>();

  nextStart(): bigint {
    const ends = new Map(this.open.map((step) => [step.start, step.voucher.total]));
    let start = this.settled;
    for (let end; (end = ends.get(start));) start = end;
    return start;
  }

  spareCredit(origin: string): bigint {
    const countedOn = this.open.reduce((sum, step) => sum + (step.origin === origin ? step.credit : 0n), 0n);
    return max(0n, (this.credit.get(origin) ?? 0n) - countedOn);
  }

  /** Moves on to a total that bears our signature. */
  adopt(total: bigint): void {
    // An earlier run had signed past all that this one has, so ours cost nothing. This is granted
    // once only, or a provider could renew two agents' budgets with each other's vouchers.
    if (this.fresh && total > this.highest) this.spent = 0n;
    this.fresh = false;
    this.settled = max(this.settled, total);
    this.highest = max(this.highest, total);
  }

  /** The step that `behind` waited for in vain is lost, so its total can be signed again. */
  giveUpOnGap(behind: Step, total: bigint | undefined): void {
    // Totals never fall, so some server claimed a payment that it never made. Signing lower is harmless.
    if (total !== undefined && total < behind.believed && behind.believed === this.settled) this.settled = total;
    const place = this.open.indexOf(behind);
    this.open = this.open.filter((step, index) => !(step.start === this.settled && index < place));
  }
}

/** Signs an account's payments within a budget. Share one among all of an agent's calls. */
export class Wallet {
  budget: bigint;
  perProvider: bigint;
  readonly network?: string;
  readonly #signer: Signer;
  readonly #pairs = new Map<string, Pair>();
  #spent = 0n;

  constructor(signer: Signer, { budget, perProvider = budget, network }: WalletOptions) {
    if (![budget, perProvider].every((limit) => /^\d+$/.test(String(limit)))) {
      throw new RangeError("a budget is a whole number of millionths, 0 or more");
    }
    this.budget = BigInt(budget);
    this.perProvider = BigInt(perProvider);
    this.network = network;
    this.#signer = signer;
  }

  static fromKeyFile(path: string, options: WalletOptions & { account: string }): Wallet {
    return new Wallet(Signer.fromFile(path, options.account), options);
  }

  /** The most that this wallet can have cost so far. A refused voucher counts: it stays spendable. */
  get spent(): bigint {
    return this.#spent;
  }

  canPay(terms: Terms): boolean {
    return (this.network ?? terms.network) === terms.network;
  }

  /** Signs for the price less our credit at `origin`, or for exactly `amount`. Call `close` afterwards. */
  sign(terms: Terms, origin: string, amount?: bigint): Step {
    if (!this.canPay(terms)) {
      throw new PaymentError("unsupported_terms", `the provider is on ${terms.network}, not ${this.network}`);
    }
    const [pair, signedAt] = [this.#pairs.get(pairKey(terms)) ?? new Pair(), performance.now()];
    pair.open = pair.open.filter((step) => signedAt - step.signedAt < FORGET_AFTER_MS);
    const credit = amount ? 0n : min(pair.spareCredit(origin), terms.price - 1n);
    const start = pair.nextStart();
    const total = start + (amount ?? terms.price - credit);
    const rise = max(0n, total - pair.highest);
    this.#checkBudgets(terms, pair, rise);
    const voucher = this.#signer.sign(terms.ledger, terms.provider, total);
    const step = { terms, origin, voucher, start, credit, believed: pair.settled, signedAt };
    pair.open.push(step);
    pair.highest += rise;
    pair.spent += rise;
    this.#spent += rise;
    this.#pairs.set(pairKey(terms), pair);
    return step;
  }

  /** Takes in the answer to a step, or the lack of one. */
  close(step: Step, settlement?: Settlement): void {
    const pair = this.#pairs.get(pairKey(step.terms))!;
    if (settlement) this.#learn(pair, step, settlement);
    pair.open = pair.open.filter((other) => other !== step);
  }

  /** Takes in the bill at the end of a stream. */
  noteCredit(terms: Terms, origin: string, credit: bigint): void {
    this.#pairs.get(pairKey(terms))!.credit.set(origin, credit);
  }

  #learn(pair: Pair, step: Step, { error, credit, total, newest }: Settlement): void {
    if (!error) {
      pair.adopt(step.voucher.total);
    } else if (newest && this.#signer.signed(step.terms.ledger, step.terms.provider, newest.total, newest.signature)) {
      this.#spent -= pair.spent;
      pair.adopt(newest.total);
      this.#spent += pair.spent;
    }
    if (error?.code === "meterline_early" && pair.open.includes(step)) pair.giveUpOnGap(step, total);
    // Having counted on credit wrongly, pay the whole price next, which cannot be short.
    if (credit !== undefined) pair.credit.set(step.origin, error?.code === "meterline_short" ? 0n : credit);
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
}
