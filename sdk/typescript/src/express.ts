// Finds the failures of a handler that the official middlewares for Express and Hono miss.

import { ServerResponse } from "node:http";

import { fields, isObject } from "./messages.js";

type Method = (...parts: unknown[]) => unknown;

/** By payment, whether its service has dropped the response. The charge is then left to its payer, as after a death. */
export const hasGivenUp = new WeakMap<object, () => boolean>();

export function exposeFailures(payment: object, transportContext: unknown): void {
  const { req, c: hono } = fields(fields(fields(transportContext).request).adapter);
  const response = fields(req).res;
  if (response instanceof ServerResponse) {
    keepFirstAnswer(response);
    hasGivenUp.set(payment, watchExpress(response));
  } else if (isObject(hono) && "res" in Object.getPrototypeOf(hono)) {
    hasGivenUp.set(payment, watchHono(hono));
  }
}

/** The middleware puts an error in the place of a body that fails, and reports nothing. */
function watchHono(context: object): () => boolean {
  let isError = false;
  const own = Object.getPrototypeOf(context);
  Object.defineProperty(context, "res", {
    configurable: true,
    get: () => Reflect.get(own, "res", context),
    set(response?: Response) {
      isError = response !== undefined && response.status >= 400;
      Reflect.set(own, "res", response, context);
    },
  });
  return () => isError;
}

/** The middleware waits for `end`, which follows neither a timeout nor a pipe that has failed or lost its reader. */
function watchExpress(response: ServerResponse): () => boolean {
  let isDropped = false;
  const [{ socket }, destroy] = [response.req, response.destroy.bind(response)];
  const drop = () => (isDropped = true);
  response.destroy = (error) => {
    drop();
    return destroy(error);
  };
  for (const event of ["pipe", "unpipe"]) response.on(event, () => (isDropped ||= socket.destroyed));
  socket.once("timeout", drop);
  response.once("close", () => socket.off("timeout", drop));
  return () => isDropped;
}

/**
 * The middleware holds an answer back until its charge is confirmed. It looks unsent meanwhile, so a handler of errors
 * may write a second, and the middleware would send both, which ends the process.
 */
function keepFirstAnswer(response: ServerResponse): void {
  let [isLeaving, hasLeft, isRestoring] = [false, false, false];
  let restoreHead: (() => void) | undefined;
  // The middleware may add headers or replace the answer, but then sends it at once.
  const restoreSoon = () => {
    if (!restoreHead || isRestoring || hasLeft) return;
    isRestoring = true;
    queueMicrotask(() => {
      if (!hasLeft) restoreHead?.();
      isRestoring = false;
    });
  };

  const methods = response as unknown as Record<string, Method>;
  for (const name of ["setHeader", "removeHeader"]) {
    const change = methods[name]!;
    methods[name] = (...parts) => {
      restoreSoon();
      return response.headersSent ? response : change.apply(response, parts);
    };
  }
  for (const name of ["writeHead", "write", "end"]) {
    const send = methods[name]!;
    methods[name] = (...parts) => {
      hasLeft = true;
      if (name === "writeHead" ? response.headersSent : isLeaving || response.writableEnded) return response;
      const result = send.apply(response, parts);
      if (name === "end") {
        isLeaving = true;
        queueMicrotask(() => (isLeaving = false));
      }
      return result;
    };
  }

  // The middleware's own `writeHead` leaves `statusCode` as it is.
  beforeMiddleware(response, "writeHead", (status) => (response.statusCode = Number(status)));
  beforeMiddleware(response, "end", () => {
    if (!restoreHead) {
      restoreHead = saveHead(response);
      // The middleware decides the charge by the status, which it reads a moment later.
      const first = response.statusCode;
      let latest = first;
      const status = { configurable: true, get: () => (hasLeft ? latest : first), set: (it: number) => (latest = it) };
      Object.defineProperty(response, "statusCode", status);
    }
    restoreSoon();
  });
}

function saveHead(response: ServerResponse): () => void {
  const [{ statusCode, statusMessage }, headers] = [response, response.getHeaders()];
  return () => {
    Object.assign(response, { statusCode, statusMessage });
    for (const name of response.getHeaderNames()) if (!(name in headers)) response.removeHeader(name);
    for (const [name, value] of Object.entries(headers)) response.setHeader(name, value!);
  };
}

/** The middleware is about to replace this method. `note` is called before its own. */
function beforeMiddleware(response: ServerResponse, name: "writeHead" | "end", note: Method): void {
  const original = response[name];
  Object.defineProperty(response, name, {
    configurable: true,
    get: () => original,
    set(inner: Method) {
      const value: Method = (...parts) => {
        note(...parts);
        return inner.apply(response, parts);
      };
      Object.defineProperty(response, name, { value, writable: true });
    },
  });
}
