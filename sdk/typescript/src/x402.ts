// Plug-ins for the official x402 packages: `ClientScheme` pays, and `ServerScheme` charges.

import type {
  AssetAmount,
  PaymentRequirements,
  Price,
  SchemeClientHooks,
  SchemeNetworkClient,
  SchemeNetworkServer,
  SupportedKind,
} from "@x402/core/types";

import {
  ASSET,
  DECIMALS,
  fields,
  parseSettlement,
  parseTerms,
  PaymentError,
  SCHEME,
  SEND_AGAIN,
  SIGN_AGAIN,
} from "./messages.js";
import { payloadOf, type Step, type Wallet } from "./wallet.js";

/** Register a plug-in under this, for it to serve any Meterline ledger. */
export const ANY_LEDGER = "meterline:*";

/** `new x402Client().register(ANY_LEDGER, new ClientScheme(wallet))` */
export class ClientScheme implements SchemeNetworkClient {
  readonly scheme = SCHEME;
  readonly #wallet: Wallet;
  /** Credit is kept by server, and only the hook before a payment is told which one this is. */
  readonly #origins = new WeakMap<PaymentRequirements, string>();
  readonly #steps = new WeakMap<object, Step>();

  constructor(wallet: Wallet) {
    this.#wallet = wallet;
  }

  /** Without this, the client's spend controls refuse an asset that they do not know. */
  findDefaultAsset(asset: string) {
    return asset === ASSET ? { asset, decimals: DECIMALS, symbol: ASSET } : undefined;
  }

  async createPaymentPayload(x402Version: number, requirements: PaymentRequirements) {
    const terms = parseTerms(requirements);
    if (!terms) throw new PaymentError("unsupported_terms", "the provider's requirements are malformed");
    if (terms.tokensPerUnit) {
      throw new PaymentError("unsupported_terms", "this route is paid as it streams: use meterline's payingFetch");
    }
    const step = this.#wallet.sign(terms, this.#origins.get(requirements) ?? "");
    const payload = payloadOf(step);
    this.#steps.set(payload, step);
    return { x402Version, payload };
  }

  readonly schemeHooks: SchemeClientHooks = {
    onBeforePaymentCreation: async ({ paymentRequired: { resource }, selectedRequirements }) => {
      if (URL.canParse(resource?.url)) this.#origins.set(selectedRequirements, new URL(resource.url).origin);
    },
    onPaymentResponse: async ({ paymentPayload, settleResponse }) => {
      const [step, settlement] = [this.#steps.get(paymentPayload.payload), parseSettlement(fields(settleResponse))];
      if (!step) return;
      this.#wallet.close(step, settlement);
      // A step that is closed unpaid is signed again to the same bytes, so that serves for both kinds.
      if ([...SIGN_AGAIN, ...SEND_AGAIN].includes(settlement?.error?.code ?? "")) return { recovered: true };
    },
  };
}

/**
 * `new x402ResourceServer(facilitator).register(ANY_LEDGER, new ServerScheme())`
 *
 * It offers the `upfront` flow alone, so a handler runs only once its receipt exists.
 */
export class ServerScheme implements SchemeNetworkServer {
  readonly scheme = SCHEME;
  readonly defaultAssetTransferMethod = "default";
  readonly paymentFlows = { default: { supported: ["upfront"], default: "upfront" } } as const;

  /** As everywhere in x402, "$0.00025" is in the currency, and `{ asset, amount }` in millionths. */
  async parsePrice(price: Price): Promise<AssetAmount> {
    const parsed = typeof price === "object" ? price : { asset: ASSET, amount: millionths(String(price)) };
    if (parsed.asset === ASSET && /^[1-9]\d{0,18}$/.test(parsed.amount)) return parsed;
    throw new RangeError(
      `write a price like "$0.00025", in whole millionths and above 0, not ${JSON.stringify(price)}`,
    );
  }

  async enhancePaymentRequirements(requirements: PaymentRequirements, kind: SupportedKind) {
    if (requirements.payTo === kind.extra?.payTo) return requirements;
    throw new Error(`the facilitator serves provider "${kind.extra?.payTo}", but payTo is "${requirements.payTo}"`);
  }
}

/** Empty if it is not a whole number of them: rounding would change the price in silence. */
function millionths(money: string): string {
  const [, units, fraction = ""] = /^\$?(\d+)(?:\.(\d{1,6}))?$/.exec(money) ?? [];
  return units ? `${BigInt(units + fraction.padEnd(DECIMALS, "0"))}` : "";
}
