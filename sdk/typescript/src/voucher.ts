// Vouchers and orders, and the key that signs them. docs/protocol.md and docs/x402.md specify the bytes.

import { createPrivateKey, createPublicKey, type KeyObject, randomBytes, sign, verify } from "node:crypto";
import { readFileSync, statSync } from "node:fs";
import { resolve } from "node:path";

import type { Json, Move } from "./messages.js";

/** What precedes an Ed25519 seed in PKCS #8, which is how Node takes one. */
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");
const VOUCHER_TAG = Buffer.from("\x04MLv1");
const ORDER_TAG = Buffer.from("\x04MLo2");
const MOVE_TAG = Buffer.from("\x04MLa1");

/** A signed statement of all that `account` has ever paid `provider`. */
export interface Voucher {
  readonly account: string;
  readonly provider: number;
  readonly total: bigint;
  readonly signature: string;
}

export function isAccount(text: string): boolean {
  const match = /^(\d{1,5})\/(\d{1,10})$/.exec(text);
  return Number(match?.[1]) < 2 ** 16 && Number(match?.[2]) < 2 ** 32;
}

/** Six bytes of Unix milliseconds and ten random ones, in hex. */
export function newCallId(nowMs = Date.now()): string {
  return BigInt.asUintN(48, BigInt(nowMs)).toString(16).padStart(12, "0") + randomBytes(10).toString("hex");
}

/** An account, such as "0/17", and the key that signs its vouchers. */
export class Signer {
  readonly account: string;
  /** Where the key was read from, if from a file. */
  file?: string;
  readonly #hub: number;
  readonly #index: number;
  readonly #key: KeyObject;
  readonly #publicKey: string;
  #owner: KeyObject;

  constructor(seed: Uint8Array, account: string) {
    if (!isAccount(account)) {
      throw new RangeError(`an account looks like "0/17", as \`meterline deposit\` prints it, not "${account}"`);
    }
    if (seed.length !== 32) throw new RangeError("a key's seed is 32 bytes long");
    [this.#hub = 0, this.#index = 0] = account.split("/").map(Number);
    this.account = `${this.#hub}/${this.#index}`;
    this.#key = createPrivateKey({ key: Buffer.concat([PKCS8_PREFIX, seed]), format: "der", type: "pkcs8" });
    this.#owner = createPublicKey(this.#key);
    this.#publicKey = this.#owner.export({ format: "der", type: "spki" }).subarray(-32).toString("hex");
  }

  /** The same key, for another account. */
  forAccount(account: string): Signer {
    const other = new Signer(this.#key.export({ format: "der", type: "pkcs8" }).subarray(PKCS8_PREFIX.length), account);
    [other.#owner, other.file] = [this.#owner, this.file];
    return other;
  }

  /** The same, for an account whose owner has this public key. */
  ownedBy(owner: string): Signer {
    if (!/^[0-9a-f]{64}$/i.test(owner.trim())) {
      throw new RangeError("owner must be a public key: the 64 hex digits that `meterline keys show` prints");
    }
    const [other, x] = [this.forAccount(this.account), Buffer.from(owner.trim(), "hex").toString("base64url")];
    other.#owner = createPublicKey({ key: { kty: "OKP", crv: "Ed25519", x }, format: "jwk" });
    return other;
  }

  /** The same key, for the last account to which the owner's signatures lead from this one. */
  afterMoves(ledger: Uint8Array, [move, ...later]: readonly Move[]): Signer {
    if (!move || !isAccount(move.to)) return this;
    if (move.expires <= Date.now() / 1000 || move.expires >= 2 ** 32) return this;
    const [moved, expires] = [this.forAccount(move.to), Buffer.alloc(4)];
    expires.writeUInt32LE(move.expires);
    const message = Buffer.concat([MOVE_TAG, ledger, this.#accountBytes(), moved.#accountBytes(), expires]);
    const isSigned = verify(null, message, this.#owner, Buffer.from(move.signature, "hex"));
    return isSigned ? moved.afterMoves(ledger, later) : this;
  }

  /** Reads a key that `meterline keys new` wrote. */
  static fromFile(path: string, account: string): Signer {
    if (process.platform !== "win32" && statSync(path).mode & 0o077) {
      throw new Error(`key file ${path}: others can read it: run chmod 600 on it`);
    }
    const digits = new TextDecoder().decode(readFileSync(path)).trim();
    if (!/^[0-9a-f]{64}$/i.test(digits)) throw new Error(`key file ${path}: it must hold 64 hex digits`);
    return Object.assign(new Signer(Buffer.from(digits, "hex"), account), { file: resolve(path) });
  }

  /** Signs outside any budget. An agent should leave this to a `Wallet`. */
  sign(ledger: Uint8Array, provider: number, total: bigint): Voucher {
    const signature = sign(null, this.#message(VOUCHER_TAG, ledger, provider, total), this.#key).toString("hex");
    return { account: this.account, provider, total, signature };
  }

  /**
   * Signs the `payload` of one payment, outside any budget: a voucher for `total`, and an order.
   *
   * The order lets the server at `origin` charge one call up to `limit`. By default that is a new call.
   */
  order(
    ledger: Uint8Array,
    provider: number,
    total: bigint,
    origin: string,
    limit: bigint,
    { call = newCallId(), seq = 1, unanswered = [] }: { call?: string; seq?: number; unanswered?: string[] } = {},
  ): Json {
    const numbers = Buffer.alloc(13);
    numbers.writeUInt32LE(seq, 0);
    numbers.writeBigUInt64LE(limit, 4);
    numbers.writeUInt8(unanswered.length, 12);
    const terms = [Buffer.from(call, "hex"), numbers, Buffer.from(unanswered.join(""), "hex"), Buffer.from(origin)];
    const message = Buffer.concat([this.#message(ORDER_TAG, ledger, provider, total), ...terms]);
    const signature = sign(null, message, this.#key).toString("hex");
    return {
      voucher: { ...this.sign(ledger, provider, total), provider: `${provider}`, total: `${total}` },
      order: { key: this.#publicKey, origin, call, seq, limit: `${limit}`, unanswered, signature },
    };
  }

  /** Whether this is our own signature on that total. */
  signed(ledger: Uint8Array, provider: number, total: bigint, signature: string): boolean {
    return verify(null, this.#message(VOUCHER_TAG, ledger, provider, total), this.#key, Buffer.from(signature, "hex"));
  }

  #message(tag: Buffer, ledger: Uint8Array, provider: number, total: bigint): Buffer {
    const numbers = Buffer.alloc(12);
    numbers.writeUInt32LE(provider, 0);
    numbers.writeBigUInt64LE(total, 4);
    return Buffer.concat([tag, ledger, this.#accountBytes(), numbers]);
  }

  #accountBytes(): Buffer {
    const bytes = Buffer.alloc(6);
    bytes.writeUInt16LE(this.#hub, 0);
    bytes.writeUInt32LE(this.#index, 2);
    return bytes;
  }
}
