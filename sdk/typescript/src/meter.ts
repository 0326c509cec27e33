// Reads a paid event stream: takes the gate's own events out, and checks what they ask for.
// This is "Streams" in docs/x402.md. It does no I/O.

import { fields, items, parseJson, PaymentError, type Terms, text, whole } from "./messages.js";
import { Purchase } from "./purchase.js";
import type { Wallet } from "./wallet.js";

const MAX_EVENT_LENGTH = 16 << 20;
/** How many units we will have paid for and not yet received. */
const UNITS_AHEAD = 2n;

/** The gate's request for more money, to be paid or declined at `url`. */
export interface Need {
  readonly url: string;
  readonly amount: bigint;
}

/** The account of one stream, whose first unit is paid for. */
export class Meter {
  /** Why we stopped paying. The reader gets this in place of the gate's bare `payment_declined`. */
  failure?: PaymentError;
  /** The start of an event whose end has not come. */
  rest = "";
  #paid: bigint;
  #tokens = 0n;

  constructor(
    private readonly wallet: Wallet,
    private readonly origin: string,
    private readonly terms: Terms,
  ) {
    this.#paid = terms.price;
  }

  /** The events that `chunk` completes: text for the reader, and needs for the transport. */
  *feed(chunk: string): Generator<string | Need> {
    const [buffer, endOfEvent] = [this.rest + chunk, /\r?\n\r?\n/g];
    let start = 0;
    endOfEvent.lastIndex = Math.max(0, this.rest.length - 3);
    for (; endOfEvent.test(buffer); start = endOfEvent.lastIndex) {
      yield* this.#read(buffer.slice(start, endOfEvent.lastIndex));
    }
    this.rest = buffer.slice(start);
    if (this.rest.length > MAX_EVENT_LENGTH) {
      throw new PaymentError("bad_stream", `an event is longer than ${MAX_EVENT_LENGTH} characters`);
    }
  }

  /** Throws unless the tokens received so far justify the need. */
  purchase({ amount }: Need): Purchase {
    const { price, tokensPerUnit = 1n } = this.terms;
    const ahead = this.#paid + amount - (this.#tokens * price) / tokensPerUnit;
    if (amount > price || ahead > UNITS_AHEAD * price) {
      const message = `the provider asks ${amount} more, with ${this.#paid} paid for ${this.#tokens} tokens`;
      throw new PaymentError("overcharged", message);
    }
    this.#paid += amount;
    return new Purchase(this.wallet, this.origin, this.terms, amount);
  }

  *#read(event: string): Generator<string | Need> {
    const lines = event.split(/\r?\n/);
    const field = (key: string) => lines.flatMap((line) => (line.startsWith(key) ? line.slice(key.length) : []));
    const [name, data] = [field("event:").join("").trim(), parseJson(field("data:").join("\n"))];
    if (name === "payment-need-voucher") {
      const [path, amount] = [text(data.url), whole(data.amount)];
      if (!amount || !/^\/[!-~]*$/.test(path)) {
        throw new PaymentError("bad_stream", "a payment-need-voucher event lacks its path or its amount");
      }
      yield { url: this.origin + path, amount };
    } else if (name === "payment-receipt") {
      this.wallet.noteCredit(this.terms, this.origin, whole(data.credit) ?? 0n);
    } else if (this.failure && fields(data.error).type === "payment_error") {
      yield `data: ${JSON.stringify(this.failure)}\n\n`;
    } else {
      // Never fewer than the gate counts. To be exact would gain nothing: a cheat can send empty words.
      this.#tokens += BigInt(Math.max(1, items(data.choices).length));
      yield event;
    }
  }
}
