// Pay for HTTP requests and token streams through Meterline's hubs.
// The plug-ins for the official x402 packages are in "meterline/x402".

export { payingFetch } from "./fetch.js";
export type { Balance, Refund } from "./inquiry.js";
export { PaymentError } from "./messages.js";
export { newCallId, Signer, type Voucher } from "./voucher.js";
export { type Payment, Wallet, type WalletOptions } from "./wallet.js";
