// Shows the official middleware for Express two ways in which a handler fails, which it would take for work.

import { ServerResponse } from "node:http";

import { fields } from "./messages.js";

/** By payment, what to do if its service drops the response. The charge is then left to its payer, as after a death. */
export const onGivingUp = new WeakMap<object, () => void>();

export function exposeFailures(payment: object, transportContext: unknown): void {
  const response = fields(fields(fields(fields(transportContext).request).adapter).req).res;
  if (!(response instanceof ServerResponse)) return;

  // The middleware is about to replace `writeHead` with one that leaves `statusCode` as it is.
  let writeHead = response.writeHead;
  Object.defineProperty(response, "writeHead", {
    configurable: true,
    get: () => writeHead,
    set(inner: (...head: unknown[]) => ServerResponse) {
      writeHead = (status: number, ...rest: unknown[]) => {
        response.statusCode = status;
        return inner.call(response, status, ...rest);
      };
    },
  });

  // It waits for `end`, which follows neither a failed `pipeline` nor a timeout. A payer's hang-up closes the socket first.
  const [{ socket }, destroy] = [response, response.destroy.bind(response)];
  const giveUp = () => onGivingUp.get(payment)?.();
  response.destroy = (error) => {
    if (socket?.destroyed === false) giveUp();
    return destroy(error);
  };
  socket?.once("timeout", giveUp);
  response.once("close", () => socket?.off("timeout", giveUp));
}
