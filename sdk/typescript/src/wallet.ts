// An agent's key, limits and callbacks.

import { BudgetFile } from "./budget-file.js";
import { type Balance, readBalance, type Refund, requestRefund } from "./inquiry.js";
import { isNetwork, NETWORK_PREFIX, PaymentError, type Terms } from "./messages.js";
import { Site } from "./pair.js";
import { type Limits, type Provider, Purchase, updateBudgetFile } from "./purchase.js";
import { Signer } from "./voucher.js";

/** 1.00 of the currency. */
const DEFAULT_CEILING = 1_000_000n;

/** One payment, as the wallet's callbacks see it. */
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
  /** The most that will be signed away over all runs. A wallet needs this, or `perRun`, or both. */
  budget?: bigint | number;
  /** The most that this one wallet will sign away. It starts again with the program. */
  perRun?: bigint | number;
  /** Where `budget` and `perProvider` are counted. By default it is the key's file, with `.budget` added to its name. */
  budgetFile?: string;
  /** The most that it will sign away to any one provider. */
  perProvider?: bigint | number;
  /** The most that it will sign away for any one call. The default is 1,000,000. */
  perCall?: bigint | number;
  /** Such as ["https://api.example.com"], or "any". It pays at no other origin, and by default only on loopback. */
  origins?: Iterable<string>;
  /** Such as "mline:6c65646765723031". It signs for no other ledger, or by default keeps to the first that it pays on. */
  network?: string;
  /** The public key of the account's owner, if not the wallet's own. It follows only moves that this key signed. */
  owner?: string;
  /**
   * True if no other wallet signs for the account while this one lives. A call whose ceiling has no room for a wasted
   * payment then pays without asking first, which saves one request. It is off because such a call fails, uncharged,
   * if another wallet has paid meanwhile. See journal/decisions/wallet-orders.md.
   */
  exclusive?: boolean;
  /** Asked before each payment is signed. Credit may make the payment smaller than the amount that was approved. */
  approve?: (payment: Payment) => boolean | Promise<boolean>;
  /** Told of each payment, once its outcome is known or the wallet has given up on it. */
  onPayment?: (payment: Payment) => unknown;
}

/** Signs an account's payments within its owner's limits. Share one among all of an agent's calls. */
export class Wallet implements Limits {
  budget?: bigint;
  perRun?: bigint;
  perProvider?: bigint;
  perCall: bigint;
  /** The most that can have been paid: under `budget`, or else by this wallet. A refused voucher stays spendable. */
  spent = 0n;
  /** The same under `perRun`. */
  spentInRun = 0n;
  paidOn?: string;
  readonly streams = new Set<Purchase>();
  readonly providers = new Map<string, Provider>();
  readonly budgetFile?: BudgetFile;
  readonly origins?: ReadonlySet<string>;
  readonly network?: string;
  readonly exclusive: boolean;
  readonly approve: WalletOptions["approve"];
  readonly onPayment: WalletOptions["onPayment"];
  readonly #signer: Signer;
  readonly #paysAnywhere: boolean;
  /** The origins that have sent a false bill, and what was wrong with it. */
  readonly #blocked = new Map<string, string>();

  constructor(signer: Signer, options: WalletOptions) {
    const {
      budget,
      perRun,
      budgetFile,
      perProvider,
      perCall,
      origins,
      network,
      owner,
      exclusive,
      approve,
      onPayment,
      ...others
    } = options;
    const [unknown] = Object.keys(others);
    if (unknown) throw new TypeError(`a wallet has no option "${unknown}"`);
    this.budget = limit("budget", budget);
    this.perRun = limit("perRun", perRun);
    if (budget == null && (perRun == null || budgetFile != null)) {
      throw new RangeError("a wallet needs a budget over all its runs, or perRun and no budgetFile");
    }
    this.perProvider = limit("perProvider", perProvider);
    this.perCall = limit("perCall", perCall) ?? DEFAULT_CEILING;
    this.#paysAnywhere = origins === "any";
    this.origins = origins == null || this.#paysAnywhere ? undefined : new Set(Array.from(origins, canonicalOrigin));
    if (network != null && !isNetwork(network)) {
      throw new RangeError(`network must be "${NETWORK_PREFIX}" and the 16 hex digits of a ledger, not "${network}"`);
    }
    if (this.#paysAnywhere && network == null) {
      throw new RangeError('origins: "any" needs a network, or any site could choose the ledger that pays it');
    }
    this.network = network;
    this.exclusive = exclusive === true;
    this.approve = approve;
    this.onPayment = onPayment;
    this.#signer = owner == null ? signer : signer.ownedBy(owner);
    this.budgetFile = budget == null ? undefined : openBudgetFile(budgetFile, signer.file);
    updateBudgetFile(this);
  }

  static fromKeyFile(path: string, { account, ...options }: WalletOptions & { account: string }): Wallet {
    return new Wallet(Signer.fromFile(path, account), options);
  }

  /** Asks a provider what the account has left. `url` is any of a gateway's, or a paid route behind a middleware. */
  async balance(url: string, method = "GET", send: typeof fetch = fetch): Promise<Balance> {
    const { origin, pathname: path } = new URL(url);
    this.checkOrigin(origin);
    const site = Object.assign(new Site(), { method, path });
    return readBalance({ send, signer: this.#signer, fits: (terms) => this.canPay(terms), origin, site });
  }

  /**
   * Asks each provider that this wallet has dealt with to pay the unused credit back. It renews no budget.
   *
   * It does not wait for the money. `send` is a plain `fetch`, for providers that need your headers or certificates.
   */
  close(send: typeof fetch = fetch): Promise<Refund[]> {
    const used = [...this.providers].filter(([, { pairs }]) => [...pairs.values()].some((it) => it.isUsed));
    const sites = used.flatMap(([pair, { sites }]) => [...sites].map(([origin, site]) => ({ pair, origin, site })));
    return Promise.all(sites.map((it) => requestRefund({ send, signer: this.#signer, ...it })));
  }

  canPay(terms: Terms): boolean {
    return (this.network ?? this.paidOn ?? terms.network) === terms.network;
  }

  /** Throws if the wallet will not pay at this origin. */
  checkOrigin(origin: string): void {
    if (!this.allowsOrigin(origin)) {
      throw new PaymentError("origin_not_allowed", `${origin} asks for payment, and is not in the wallet's origins`);
    }
    const fault = this.#blocked.get(origin);
    if (fault) {
      throw new PaymentError("false_bill", `the wallet no longer pays ${origin}, which sent a false bill: ${fault}`);
    }
  }

  allowsOrigin(origin: string): boolean {
    const isListed = this.origins?.has(origin) ?? /^(localhost|\[::1\]|127(\.\d+){3})$/.test(new URL(origin).hostname);
    return isListed || this.#paysAnywhere;
  }

  /** Stops paying an origin that sent a false bill, for as long as this wallet lasts. */
  block(origin: string, fault: string): void {
    if (!this.#blocked.has(origin)) this.#blocked.set(origin, fault);
  }

  /** Begins a call, or throws if the wallet will not pay on those terms or at that origin. */
  open(terms: Terms, origin: string, used = 0n): Purchase {
    if (!this.canPay(terms)) {
      throw new PaymentError(
        "unsupported_terms",
        `the provider is on ${terms.network}, not ${this.network ?? this.paidOn}`,
      );
    }
    this.checkOrigin(origin);
    return new Purchase(this, this.#signer, terms, origin, used);
  }

  /** Throws unless `approve` agrees. */
  async askApproval(proposal: Payment): Promise<void> {
    let isApproved;
    try {
      isApproved = !this.approve || (await this.approve(proposal)) === true;
    } catch (error) {
      throw new PaymentError("not_approved", `the wallet's approve callback failed: ${String(error)}`);
    }
    if (isApproved) return;
    const host = new URL(proposal.url).hostname;
    throw new PaymentError("not_approved", `a payment of ${proposal.amount} to ${host} was not approved`);
  }

  tell(payment: Payment): void {
    // The money has moved, so the caller must still get what it paid for, whatever the callback does.
    const report = async () => this.onPayment?.(payment);
    report().catch((error) => console.error("meterline: the wallet's onPayment callback failed:", error));
  }
}

function openBudgetFile(named?: string, keyFile?: string): BudgetFile {
  const choices =
    "Give budgetFile a path that outlasts the program, or give perRun for a limit that starts again with it";
  if (named != null) return new BudgetFile(named);
  if (keyFile == null)
    throw new RangeError(`a budget is kept beside its key's file, and this key has none. ${choices}`);
  try {
    return new BudgetFile(`${keyFile}.budget`, true);
  } catch (cause) {
    throw new Error(`the budget cannot be kept beside its key (${String(cause)}). ${choices}`, { cause });
  }
}

function limit(name: string, value?: bigint | number): bigint | undefined {
  if (value == null) return;
  if (/^\d+$/.test(String(value))) return BigInt(value);
  throw new RangeError(`${name} must be a whole number of millionths, 0 or more, not ${value}`);
}

/** Writes an origin as an order does: in lower case, with no default port and no trailing slash. */
function canonicalOrigin(origin: string): string {
  const url = URL.canParse(origin) ? new URL(origin) : undefined;
  if (url && /^https?:$/.test(url.protocol) && url.href === `${url.origin}/` && !origin.includes("*"))
    return url.origin;
  throw new RangeError(`origins must be a list like ["https://api.example.com"], but it has "${origin}"`);
}
