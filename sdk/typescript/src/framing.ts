// Tells a paid answer that came to its end from one whose connection did.
//
// After `Connection: close`, which any load balancer may add, Node's `fetch` takes the end of a connection for the last
// chunk. Its diagnostic channels show the difference, also beneath a caller's own `fetch` or dispatcher.

import { subscribe } from "node:diagnostics_channel";
import type { Socket } from "node:net";

interface Exchange {
  socket?: Socket;
  endedWithConnection?: boolean;
}

/** Those that have yet to be sent, by PAYMENT-SIGNATURE. Only an order's copies have the same, and they come later. */
const byPayment = new Map<string, Exchange>();
const byRequest = new WeakMap<object, Exchange>();
const byResponse = new WeakMap<Response, Exchange>();

subscribe("undici:client:sendHeaders", (message) => {
  const { request, headers, socket } = message as { request: object; headers: string; socket: Socket };
  const exchange = byPayment.get(/^payment-signature: (\S+)/im.exec(headers)?.[1] ?? "");
  if (exchange) byRequest.set(request, Object.assign(exchange, { socket }));
});

subscribe("undici:request:trailers", (message) => {
  const exchange = byRequest.get((message as { request: object }).request);
  if (exchange?.socket) exchange.endedWithConnection = exchange.socket.readableEnded || exchange.socket.destroyed;
});

/** Runs `send`, which sends this payment, and notes how its response ends. */
export async function watchEnd(payment: string, send: () => Promise<Response>): Promise<Response> {
  const exchange = {};
  byPayment.set(payment, exchange);
  try {
    const response = await send();
    byResponse.set(response, exchange);
    return response;
  } finally {
    if (byPayment.get(payment) === exchange) byPayment.delete(payment);
  }
}

/** For a response that has been read to its end. It throws what `fetch` does for any other broken answer. */
export function checkEnd(response: Response): void {
  // `fetch` checks a length by itself, and all of a redirect's answer is in its head.
  if (response.headers.has("content-length") || (response.status >= 300 && response.status < 400)) return;
  if (byResponse.get(response)?.endedWithConnection) {
    throw new TypeError("terminated", { cause: "the answer ended with its connection, so it may not be whole" });
  }
}
