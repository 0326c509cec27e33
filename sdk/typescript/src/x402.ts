// Plug-ins for the official x402 packages: `ClientScheme` pays, and `ServerScheme` charges.

import type {
  AssetAmount,
  PaymentRequirements,
  Price,
  SchemeNetworkClient,
  SchemeNetworkServer,
  SupportedKind,
} from "@x402/core/types";

import { exposeFailures } from "./express.js";
import { CANCELS, withExtra } from "./facilitator.js";
import { payFor } from "./fetch.js";
import { ASSET, DECIMALS, decodeHeader, fields, NETWORK_PREFIX, parseTerms, PaymentError, SCHEME } from "./messages.js";
import { OfferCache } from "./offers.js";
import type { Fetch } from "./sender.js";
import type { Wallet } from "./wallet.js";

export { Facilitator } from "./facilitator.js";

/** Register a plug-in under this, for it to serve any Meterline ledger. */
export const ANY_LEDGER = `${NETWORK_PREFIX}*` as const;

/**
 * Lets the official x402 client pay from a wallet. It must be both registered and put beneath the client:
 *
 *     const scheme = new ClientScheme(wallet);
 *     const paying = wrapFetchWithPayment(scheme.fetch(), new x402Client().register(ANY_LEDGER, scheme));
 *
 * The client chooses the terms and applies its own spend controls. The order is signed in the `fetch`, because only
 * there is it known which origin will receive it. A plug-in sees just what the site wrote.
 */
export class ClientScheme implements SchemeNetworkClient {
  readonly scheme = SCHEME;
  readonly #wallet: Wallet;
  #hasFetch = false;

  constructor(wallet: Wallet) {
    this.#wallet = wallet;
  }

  /** A `fetch` that pays for a request in which the client has accepted Meterline's terms. Any other passes unchanged. */
  fetch(inner: Fetch = fetch): Fetch {
    const offers = new OfferCache();
    this.#hasFetch = true;
    return (input, init) => {
      const headers = new Headers(init?.headers ?? (input instanceof Request ? input.headers : undefined));
      const approved = parseTerms(fields(decodeHeader(headers.get("payment-signature")).accepted));
      if (!approved) return inner(input, init);
      headers.delete("payment-signature");
      return payFor(input, { ...init, headers }, { wallet: this.#wallet, inner, offers, approved });
    };
  }

  /** Without this, the client's spend controls refuse an asset that they do not know. */
  findDefaultAsset(asset: string) {
    return asset === ASSET ? { asset, decimals: DECIMALS, symbol: ASSET } : undefined;
  }

  /** An empty payload, for the `fetch` to fill in. */
  async createPaymentPayload(x402Version: number, requirements: PaymentRequirements) {
    if (!this.#hasFetch) {
      const message = "a payment must be bound to its origin: put this scheme's fetch() beneath the x402 client";
      throw new PaymentError("meterline_no_binding", message);
    }
    if (!parseTerms(requirements)) {
      throw new PaymentError("unsupported_terms", "the provider's requirements are malformed");
    }
    return { x402Version, payload: {} };
  }
}

/**
 * `new x402ResourceServer(new Facilitator(client)).register(ANY_LEDGER, new ServerScheme())`
 *
 * A middleware runs a handler only once its call is charged, and then confirms or cancels that charge.
 */
export class ServerScheme implements SchemeNetworkServer {
  readonly scheme = SCHEME;
  readonly defaultAssetTransferMethod = "default";
  readonly paymentFlows = { default: { supported: ["escrow", "upfront"], default: "escrow" } } as const;
  readonly schemeHooks = {
    async onBeforeSettle(context: { phase?: string; paymentPayload: object; transportContext?: unknown }) {
      if (context.phase === "before-handler") exposeFailures(context.paymentPayload, context.transportContext);
    },
  };

  /** The handler has failed, so its price is to be the payer's credit. But a payer can make an MCP tool fail at will. */
  async settleOnCancel({
    requirements,
    transportContext,
  }: {
    requirements: PaymentRequirements;
    transportContext?: unknown;
  }) {
    return withExtra(requirements, { cancel: !("toolName" in fields(transportContext)) });
  }

  /** As everywhere in x402, "$0.00025" is in the currency, and `{ asset, amount }` in millionths. */
  async parsePrice(price: Price): Promise<AssetAmount> {
    const parsed = typeof price === "object" ? price : { asset: ASSET, amount: millionths(String(price)) };
    if (parsed.asset === ASSET && /^[1-9]\d{0,18}$/.test(parsed.amount)) return parsed;
    throw new RangeError(
      `write a price like "$0.00025", in whole millionths and above 0, not ${JSON.stringify(price)}`,
    );
  }

  async enhancePaymentRequirements(requirements: PaymentRequirements, kind: SupportedKind) {
    if (!kind.extra?.[CANCELS]) throw new Error("wrap the facilitator's client in the Facilitator of meterline/x402");
    if (requirements.payTo === kind.extra?.payTo) return requirements;
    throw new Error(`the facilitator serves provider "${kind.extra?.payTo}", but payTo is "${requirements.payTo}"`);
  }
}

/** Empty if it is not a whole number of them: rounding would change the price in silence. */
function millionths(money: string): string {
  const [, units, fraction = ""] = /^\$?(\d+)(?:\.(\d{1,6}))?$/.exec(money) ?? [];
  return units ? `${BigInt(units + fraction.padEnd(DECIMALS, "0"))}` : "";
}
