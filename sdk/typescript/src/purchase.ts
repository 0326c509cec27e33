// One paid request, through its refusals and retries. It decides; fetch.ts does the I/O.

import {
  decodeHeader,
  encodeHeader,
  items,
  parseSettlement,
  parseTerms,
  PaymentError,
  SEND_AGAIN,
  type Settlement,
  SIGN_AGAIN,
  type Terms,
  text,
} from "./messages.js";
import { payloadOf, type Step, type Wallet } from "./wallet.js";

/** A dishonest provider could take each voucher and ask for another. */
const MAX_TRIES = 5;
const PAUSE_MS = 250;

/** Send `header()` and pass the answer to `hear`, until that returns undefined. Then `close`. */
export class Purchase {
  #step?: Step;
  #tries = 0;

  constructor(
    readonly wallet: Wallet,
    readonly origin: string,
    /** Undefined until the provider has named a price, or if it turned out to charge nothing. */
    public terms: Terms | undefined,
    private readonly amount?: bigint,
  ) {}

  /** The value of PAYMENT-SIGNATURE, if we know what to pay. */
  header(): string | undefined {
    if (!this.terms) return;
    this.#tries += 1;
    this.#step ??= this.wallet.sign(this.terms, this.origin, this.amount);
    return encodeHeader({ x402Version: 2, accepted: this.terms.accepted, payload: payloadOf(this.#step) });
  }

  /** Milliseconds to pause before the next try, or undefined if this answer is the caller's. */
  hear({ status, headers }: Response): number | undefined {
    const settlement = this.#step && parseSettlement(decodeHeader(headers.get("payment-response")));
    const error = settlement?.error;
    if (error && SEND_AGAIN.includes(error.code)) return this.again(error);
    this.close(settlement);
    if (error && SIGN_AGAIN.includes(error.code)) return this.again(error, 0);
    if (settlement && !error) return;
    const newTerms = status === 402 && headers.has("payment-required") && !this.amount;
    if (error && !(newTerms && error.code === "invalid_payment_requirements")) throw error;
    if (!newTerms) return (this.terms = undefined);
    const required = decodeHeader(headers.get("payment-required"));
    const offers = items(required.accepts).map(parseTerms);
    this.terms = offers.find((terms) => terms && this.wallet.canPay(terms));
    if (!this.terms) {
      throw new PaymentError("unsupported_terms", `the provider does not take ${this.wallet.network ?? "Meterline"}`);
    }
    return this.again(new PaymentError("invalid_payment_requirements", text(required.error)), 0);
  }

  /** Throws `error` if the tries are used up. */
  again(error: PaymentError, pauseMs = PAUSE_MS): number {
    if (this.#tries >= MAX_TRIES) throw error;
    return pauseMs * this.#tries;
  }

  close(settlement?: Settlement): void {
    if (this.#step) this.wallet.close(this.#step, settlement);
    this.#step = undefined;
  }
}
