// Lets a second copy of a paid answer take over where the first broke off. It does no I/O.

import { createHash } from "node:crypto";

/** A gateway keeps an answer of up to this size for a retry. A compressed one is larger once it is decoded. */
export const MAX_KEPT_BYTES = 16 << 20;

/** What has been passed on of an answer. A copy that starts with other bytes adds nothing. */
export class AnswerProgress {
  /** Whether the present copy is known to be another answer. */
  differs = false;
  #passed = 0;
  readonly #hash = createHash("sha256");
  #toSkip = 0;
  #skipped = createHash("sha256");

  /** Whether the present copy has repeated all that was passed on before it. */
  get isLevel(): boolean {
    return !(this.#toSkip || this.differs);
  }

  /** Prepares for another copy, and returns whether one is worth asking for. */
  restart(): boolean {
    [this.#toSkip, this.#skipped] = [this.#passed, createHash("sha256")];
    return !this.differs;
  }

  newPart(chunk: Uint8Array): Uint8Array {
    const [old, rest] = [chunk.subarray(0, this.#toSkip), chunk.subarray(this.#toSkip)];
    if (this.#toSkip) {
      this.#skipped.update(old);
      this.#toSkip -= old.length;
      this.differs = !this.#toSkip && !this.#skipped.digest().equals(this.#hash.copy().digest());
    }
    if (this.differs) return new Uint8Array();
    this.#passed += rest.length;
    this.#hash.update(rest);
    return rest;
  }
}
