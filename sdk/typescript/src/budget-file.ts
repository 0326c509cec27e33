// What wallets have signed under one budget. The Python SDK reads and writes the same file.
//
// Each rise is appended and synced before its voucher is signed, and the file is then read again. So of two wallets that
// race for the last of a budget, the later sees the earlier, with no lock.

import { closeSync, fstatSync, fsyncSync, openSync, readSync, writeSync } from "node:fs";
import { dirname, resolve } from "node:path";

import { NETWORK_PREFIX, PaymentError } from "./messages.js";

const RECORD = /^(mline:[0-9a-f]{16} \d+) (\d+);$/;

export class BudgetFile {
  /** By network and provider. */
  totals = new Map<string, bigint>();
  readonly #path: string;
  #length = 0;

  constructor(path: string) {
    this.#path = resolve(path);
    closeSync(openSync(this.#path, "a", 0o600));
    if (process.platform !== "win32") withFile(dirname(this.#path), "r", fsyncSync);
  }

  /** Saves any rise, and takes in all that has been saved. */
  update(pair = "", rise = 0n): void {
    try {
      withFile(this.#path, "a+", (file) => {
        if (fstatSync(file).size < this.#length) throw new Error("it has been emptied or replaced");
        if (rise) {
          const record = `\n${pair} ${rise};`;
          if (writeSync(file, record) !== record.length) throw new Error("the disk is full");
          fsyncSync(file);
        }
        const bytes = Buffer.alloc(fstatSync(file).size - this.#length);
        this.#takeIn(bytes.toString("latin1", 0, readSync(file, bytes, 0, bytes.length, this.#length)));
      });
    } catch (error) {
      throw new PaymentError("budget_spent", `the budget file ${this.#path} cannot be used: ${String(error)}`);
    }
  }

  #takeIn(text: string): void {
    const totals = new Map(this.totals);
    for (const line of text.replaceAll("\0", "").split(/\r?\n/)) {
      const [, pair, rise] = RECORD.exec(line) ?? [];
      if (pair && rise) totals.set(pair, (totals.get(pair) ?? 0n) + BigInt(rise));
      // A record with no end is still being written, or a crash came before its voucher.
      else if (line.includes(";") || !NETWORK_PREFIX.startsWith(line.slice(0, NETWORK_PREFIX.length))) {
        throw new Error("it has a line that no wallet wrote");
      }
    }
    this.totals = totals;
    this.#length += text.lastIndexOf(";") + 1;
  }
}

function withFile(path: string, flags: string, use: (file: number) => void): void {
  const file = openSync(path, flags);
  try {
    use(file);
  } finally {
    closeSync(file);
  }
}
