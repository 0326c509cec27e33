// What routes have said that they charge. Remembering it saves a route's later calls the 402.

import type { Json, Terms } from "./messages.js";

export const MAX_ROUTES = 1024;

export interface Offer {
  readonly terms: Terms;
  /** The price table of a model's route. It is empty for a route with a fixed price. */
  readonly prices: Json;
  readonly readAtMs?: number;
}

/** The offers of the routes that named their terms most recently. A route is a method, a URL and any JSON-RPC item. */
export class OfferCache {
  readonly #offers = new Map<string, Offer>();

  get(route: string): Offer | undefined {
    return this.#offers.get(route);
  }

  put(route: string, offer: Offer): void {
    this.#offers.delete(route);
    this.#offers.set(route, offer);
    if (this.#offers.size > MAX_ROUTES) this.#offers.delete(this.#offers.keys().next().value!);
  }

  forget(route: string): void {
    this.#offers.delete(route);
  }
}
