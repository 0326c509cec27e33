// Shows the official middleware for Express two ways in which a handler fails, which it would take for work.

import { ServerResponse } from "node:http";

import { fields } from "./messages.js";

export function exposeFailures(transportContext: unknown): void {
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

  // It waits for `end`, which never follows a failed `pipeline`. A payer's hang-up has closed the socket first.
  const destroy = response.destroy.bind(response);
  response.destroy = (error) => {
    const hasFailed = !response.headersSent && response.socket?.destroyed === false;
    destroy(error);
    if (hasFailed) Object.assign(response, { statusCode: 500 }).end();
    return response;
  };
}
