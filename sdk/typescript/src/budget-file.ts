// What wallets have signed under one budget. The Python SDK reads and writes the same file.
//
// Each rise is appended and synced before its voucher is signed, and the file is then read again. So of two wallets that
// race for the last of a budget, the later sees the earlier, with no lock. A record names the account and its
// totals before and after, since to sign the same totals again costs nothing.

import { closeSync, fstatSync, fsyncSync, openSync, readSync, writeSync } from "node:fs";
import { dirname, resolve } from "node:path";

import { max, min, NETWORK_PREFIX, PaymentError } from "./messages.js";

const RECORD = /^(mline:[0-9a-f]{16} \d+) ([\d/]+) (\d+) (\d+);$/;
const UNFINISHED = /^mline:[0-9a-f /]+$/;

type Span = [bigint, bigint];

export class BudgetFile {
  /** By network and provider. */
  readonly totals = new Map<string, bigint>();
  /** The signed totals of each pair and account, as disjoint spans in rising order. */
  readonly #spans = new Map<string, Span[]>();
  readonly path: string;
  readonly #countsAll: boolean;
  #length = 0;

  /** A key's own file `countsAll`: also what a provider shows that the key has signed, and that no wallet saved here. */
  constructor(path: string, countsAll = false) {
    this.path = resolve(path);
    this.#countsAll = countsAll;
    closeSync(openSync(this.path, "a", 0o600));
    if (process.platform !== "win32") withFile(dirname(this.path), "r", fsyncSync);
  }

  /** Whether it has yet to count a part of this total, which the key has signed. */
  lacks(pair: string, account: string, total: bigint): boolean {
    const [low, high] = this.#spans.get(`${pair} ${account}`)?.[0] ?? [0n, 0n];
    return this.#countsAll && total > (low ? 0n : high);
  }

  /** Saves any rise, and takes in all that has been saved. */
  update(rise = ""): void {
    try {
      withFile(this.path, "a+", (file) => {
        if (fstatSync(file).size < this.#length) throw new Error("it has been emptied or replaced");
        if (rise) {
          const record = `\n${rise};`;
          if (writeSync(file, record) !== record.length) throw new Error("the disk is full");
          fsyncSync(file);
        }
        const bytes = Buffer.alloc(fstatSync(file).size - this.#length);
        this.#takeIn(bytes.toString("latin1", 0, readSync(file, bytes, 0, bytes.length, this.#length)));
      });
    } catch (error) {
      throw new PaymentError("budget_spent", `the budget file ${this.path} cannot be used: ${String(error)}`);
    }
  }

  #takeIn(text: string): void {
    for (const line of text.replaceAll("\0", "").split(/\r?\n/)) {
      const [, pair, account, low = "", high = ""] = RECORD.exec(line) ?? [];
      if (pair) {
        const spans = this.#spans.get(`${pair} ${account}`) ?? [];
        this.#spans.set(`${pair} ${account}`, spans);
        this.totals.set(pair, (this.totals.get(pair) ?? 0n) + addSpan(spans, BigInt(low), BigInt(high)));
      } else if (!NETWORK_PREFIX.startsWith(line) && !UNFINISHED.test(line)) {
        // A record with no end is fine: it is still being written, or a crash came before its voucher.
        throw new Error("it has a line that no wallet wrote");
      }
    }
    this.#length += text.lastIndexOf(";") + 1;
  }
}

/** Returns how much of it is new. */
function addSpan(spans: Span[], low: bigint, high: bigint): bigint {
  let [at, known] = [spans.length, 0n];
  for (; at > 0 && spans[at - 1]![1] >= low; at--) {
    const [start, end] = spans[at - 1]!;
    if (start > high) continue;
    [low, high, known] = [min(low, start), max(high, end), known + end - start];
    spans.splice(at - 1, 1);
  }
  spans.splice(at, 0, [low, high]);
  return high - low - known;
}

function withFile(path: string, flags: string, use: (file: number) => void): void {
  const file = openSync(path, flags);
  try {
    use(file);
  } finally {
    closeSync(file);
  }
}
