// The calls whose answers never came whole. This is "Unanswered calls" in docs/x402.md.

/** The most that a gateway reads from one payment. */
const MAX_PER_ORIGIN = 64;

/** Every payment names those of its origin, since we cannot know which instance each one reached. */
export class Unanswered {
  /** For each origin, its calls' ids, oldest first, and whether a server has been told of each. */
  readonly #calls = new Map<string, Map<string, boolean>>();

  /** A full list keeps those that it has not told of. The first calls to fail in an outage are those at stake. */
  add(origin: string, call: string): void {
    const calls = this.#calls.get(origin) ?? new Map<string, boolean>();
    const [oldest = ""] = calls.keys();
    if (calls.size === MAX_PER_ORIGIN && calls.get(oldest)) calls.delete(oldest);
    if (calls.size < MAX_PER_ORIGIN && !calls.has(call)) calls.set(call, false);
    this.#calls.set(origin, calls);
  }

  at(origin: string): string[] {
    return [...(this.#calls.get(origin)?.keys() ?? [])];
  }

  noteTold(origin: string, told: string[]): void {
    const calls = this.#calls.get(origin);
    for (const call of told) if (calls?.has(call)) calls.set(call, true);
  }
}
