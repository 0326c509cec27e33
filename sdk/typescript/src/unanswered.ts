// The calls whose answers never came whole. This is "Unanswered calls" in docs/x402.md.

/** The most that a gateway reads from one payment. */
const MAX_PER_PAYMENT = 64;
/** Many calls may fail before the instance that has lost power is back. */
const MAX_PER_ORIGIN = 16_384;

/** Payments keep naming those of their origin, since we cannot know which instance each one reached. */
export class Unanswered {
  /** For each origin, the ids that a server has been told of and those that none has, oldest first. */
  readonly #calls = new Map<string, [told: string[], untold: string[]]>();

  /** A full list keeps those that it has not told of. The first calls to fail in an outage are those at stake. */
  add(origin: string, call: string): void {
    const [told, untold] = this.#calls.get(origin) ?? [[], []];
    if (told.includes(call) || untold.includes(call) || untold.length === MAX_PER_ORIGIN) return;
    if (told.length + untold.length === MAX_PER_ORIGIN) told.shift();
    untold.push(call);
    this.#calls.set(origin, [told, untold]);
  }

  /** Those for one payment. Repeats are drawn at random, since turns could match a load balancer's. */
  at(origin: string): string[] {
    const [told, untold] = this.#calls.get(origin) ?? [[], []];
    const first = untold.slice(0, MAX_PER_PAYMENT);
    const room = MAX_PER_PAYMENT - first.length;
    const start = told.length > room ? Math.floor(Math.random() * told.length) : 0;
    const length = Math.min(room, told.length);
    return [...Array.from({ length }, (_, step) => told[(start + step) % told.length]!), ...first];
  }

  noteTold(origin: string, named: string[]): void {
    const [told, untold] = this.#calls.get(origin) ?? [[], []];
    for (const call of named) {
      const place = untold.slice(0, MAX_PER_PAYMENT).indexOf(call);
      if (place >= 0) told.push(...untold.splice(place, 1));
    }
  }
}
