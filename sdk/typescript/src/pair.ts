// What a wallet knows of its dealings with one provider. This is "Choosing the total" in docs/x402.md.

import type { CallName } from "./call-name.js";
import { max, min, type Report } from "./messages.js";
import type { Signer } from "./voucher.js";

/** The most unanswered calls that one order may list, and that are remembered for one origin. */
export const MAX_LISTED = 64;
const MAX_UNANSWERED = 16_384;
/** How long a gateway keeps an answer. */
export const KEPT_MS = 600_000;

/** A pair as one origin reports it. Nothing that an origin says changes another's. */
export class Standing {
  /** Its standing, less the pair's `billed`. For a lone wallet that is constant. It is undefined while unknown. */
  base?: bigint;
  /** How often `base` has been replaced. The reply to an order from before that is out of date. */
  version = 0;

  replaceBase(base?: bigint): void {
    this.base = base;
    this.version++;
  }

  /**
   * `billed` and `version` are from when the order was signed.
   *
   * The standing may include later charges, so the lowest base is the best, until an order comes up short.
   */
  hear(report: Report, billed: bigint, version: number): void {
    const base = report.standing - billed;
    if (version !== this.version) return;
    if (this.base === undefined || report.need !== undefined) this.replaceBase(base);
    else this.base = min(this.base, base);
  }
}

/** A provider at one origin, whichever account pays it. */
export class Site {
  /** For the account to which it says that the wallet's has moved. */
  signer?: Signer;
  /** How far the wallet's `spent` can rise before the deposit is gone, if it said so at `askedAt`. */
  mostSpent?: bigint;
  askedAt = -Infinity;
  /** How far its clock is ahead of ours. */
  skewMs = 0;
  /** The route that was last paid for, where a refund can be asked for. */
  method = "GET";
  path = "/";
  /** The calls that we have given up, until it says that they have ended. */
  readonly unanswered = new Set<string>();
  /** Those that a retry may yet take over, oldest first, and when they are to be listed. */
  readonly deferred = new Map<string, number>();
  /** By digest, where a named call goes on after its failures. */
  readonly names = new Map<string, CallName>();

  noteFailure(name: CallName): void {
    if (this.names.size >= MAX_UNANSWERED) this.names.clear();
    this.names.set(name.digest, name.afterFailure());
  }

  /** A full list keeps its oldest, since the first calls to fail in an outage are those at stake. */
  giveUp(call: string): void {
    if (this.unanswered.size < MAX_UNANSWERED) this.unanswered.add(call);
  }

  giveUpLater(call: string): void {
    if (this.deferred.size < MAX_UNANSWERED) this.deferred.set(call, performance.now() + KEPT_MS);
  }

  /** Those for one order. They go to the back, so that calls which have not ended keep none out. */
  listUnanswered(now = performance.now(), also?: string): string[] {
    for (const [call, at] of this.deferred) {
      if (at > now) break;
      this.deferred.delete(call);
      this.giveUp(call);
    }
    const listed = [];
    for (const call of this.unanswered) {
      if (listed.push(call) === MAX_LISTED - (also ? 1 : 0)) break;
    }
    for (const call of listed) {
      this.unanswered.delete(call);
      this.unanswered.add(call);
    }
    return also && !listed.includes(also) ? [...listed, also] : listed;
  }
}

/** How far a wallet has raised its totals at one provider, over all its accounts. Budgets count this. */
export class Spending {
  total = 0n;
  #minute = 0;
  /** The total at the start of `#minute`, and of the minute before. */
  #atStart = 0n;
  #before = 0n;

  add(rise: bigint): void {
    this.#advance();
    this.total += rise;
  }

  /** The rest of the change is from other wallets or earlier runs, and does not count as recent. */
  setTotal(total: bigint, rise: bigint): void {
    this.add(rise);
    const others = total - this.total;
    [this.total, this.#atStart, this.#before] = [total, this.#atStart + others, this.#before + others];
  }

  /** The part from this minute and the last, which may be in no root yet. */
  recent(): bigint {
    this.#advance();
    return this.total - this.#before;
  }

  #advance(): void {
    const minute = Math.floor(performance.now() / 60_000);
    if (minute === this.#minute) return;
    this.#before = minute === this.#minute + 1 ? this.#atStart : this.total;
    [this.#minute, this.#atStart] = [minute, this.total];
  }
}

export class Pair {
  /** The highest total that is signed, or may be. To sign a lower one costs nothing. */
  allowed = 0n;
  /** The sum of the open calls' limits. */
  limits = 0n;
  /** How much of `limits` has not yet gone to raise `allowed`. */
  room = 0n;
  /** The sum of the ended calls' charges. */
  billed = 0n;
  /** The highest total that a server says has been paid. */
  settled = 0n;
  /** How much of `spent` `onPayment` has not been told of, as paid or unknown. */
  untold = 0n;
  /** How many receipts are yet to come in answers' bodies. */
  receiptsAwaited = 0;
  /** For how many more calls it takes the account to be shared with another wallet. */
  sharedFor = 0;
  /** How often a call has stopped holding funds, which may let a short one go on. */
  releases = 0;
  /** By origin. */
  readonly standings = new Map<string, Standing>();

  /** Another account's credit can fund a call for which nothing is signed. */
  get isUsed(): boolean {
    return Boolean(this.allowed || this.releases);
  }

  /** The total that should fund all the open calls there. */
  wanted({ base }: Standing): bigint | undefined {
    return base === undefined ? undefined : max(0n, base + this.billed + this.limits);
  }

  /** Returns the room that goes with it. */
  removeLimit(limit: bigint): bigint {
    const { room } = this;
    this.limits -= limit;
    this.room = this.limits ? min(room, this.limits) : 0n;
    return max(0n, room - this.room);
  }
}
