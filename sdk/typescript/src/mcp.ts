// What a wallet knows of MCP. It does no I/O, and docs/mcp.md has the wire.
//
// A server that uses `@x402/mcp` carries terms, payments and settlements inside its JSON-RPC messages. The functions
// here turn those into x402's HTTP headers and back, so that such a call is paid by the same rules as any other.

import {
  decodeHeader,
  encodeHeader,
  fields,
  isObject,
  type Json,
  parseJson,
  type PaymentError,
  text,
} from "./messages.js";

/** A payload with this field asks for a refusal's whole settlement in its reason, since `@x402/mcp` passes on no more. */
export const IN_REASON = "settlementInReason";
/** One of the codes that JSON-RPC leaves to servers. */
const SERVER_ERROR = -32003;
const FAILED = "Payment settlement failed: ";
/** This header marks a settlement that stands in for one which comes later in the body. */
export const RECEIPT_FOLLOWS = "meterline-receipt-follows";
const RECEIPT = /"x402\/payment-response".{0,4096}?"receipt": ?"((?:[0-9a-f]{2}){34,2048})"/s;
const LONGEST_MATCH = 16 << 10;
/** A longer response is not recognised, which costs a needless report at most. */
const LONGEST_EVENT = 64 << 10;

/** Finds the receipt in a result of any size, as that passes. No string in JSON can hold these bare quotes. */
export class ReceiptFinder {
  #tail = "";

  feed(chunk: Uint8Array): string | undefined {
    const seen = this.#tail + Buffer.from(chunk).toString("latin1");
    this.#tail = seen.slice(-LONGEST_MATCH);
    return RECEIPT.exec(seen)?.[1];
  }
}

/** Sees the response in a stream of events. A client may close the stream once it has that. */
export class ResponseFinder {
  #unfinished = "";

  feed(chunk: Uint8Array): boolean {
    const events = (this.#unfinished + Buffer.from(chunk).toString("latin1").replaceAll("\r", "")).split("\n\n");
    this.#unfinished = events.pop()!.slice(-LONGEST_EVENT);
    return events.map((it) => firstMessage(`${it}\n\n`) ?? {}).some((it) => "id" in it && !("method" in it));
  }
}

/** Ends a broken stream of events for an MCP client, which would otherwise wait for the response until its timeout. */
export class StreamEnder {
  #tail = "\n";
  #canResume = false;

  feed(chunk: Uint8Array): void {
    const seen = this.#tail + Buffer.from(chunk).toString("latin1");
    this.#tail = seen.slice(-"\nid: ".length);
    this.#canResume ||= /[\r\n]id: ?\S/.test(seen);
  }

  /** Undefined if the client can resume the stream, and so may yet get the response. */
  lastEvent(request: Json, error: PaymentError): string | undefined {
    return this.#canResume ? undefined : `\n\ndata: ${JSON.stringify(rpcError(request, error))}\n\n`;
  }
}

/** Undefined unless the body is a JSON-RPC message. */
export function rpcRequest(body: unknown): Json | undefined {
  if (!(body instanceof Uint8Array)) return;
  const bytes = Buffer.from(body.buffer, body.byteOffset, body.length);
  const message = bytes.includes('"jsonrpc"') ? parseJson(bytes.toString()) : {};
  return "jsonrpc" in message ? message : undefined;
}

/** Requests to one URL with the same item have the same price. */
export function rpcItem(request?: Json): string {
  const parts = request ? [request.method, fields(request.params).name] : [];
  return parts.map((it) => ` ${text(it).slice(0, 128)}`).join("");
}

/** MCP clients show the message of an error only in this shape. */
export function rpcError(request: Json, { code, message }: PaymentError): Json {
  return { jsonrpc: "2.0", id: request.id ?? null, error: { code: SERVER_ERROR, message, data: { code } } };
}

export function withPayment(request: Json, header: string): string {
  const [payment, params] = [decodeHeader(header), fields(request.params)];
  payment.payload = { ...fields(payment.payload), [IN_REASON]: true };
  const meta = { ...fields(params["_meta"]), "x402/payment": payment };
  return JSON.stringify({ ...request, params: { ...params, _meta: meta } });
}

/** Undefined if the start of this event stream has no whole message yet. */
export function firstMessage(events: string): Json | undefined {
  for (const event of events.replaceAll(/\r\n?/g, "\n").split("\n\n").slice(0, -1)) {
    const lines = event.split("\n").filter((line) => line.startsWith("data:"));
    const data = lines.map((line) => line.slice("data:".length)).join("\n");
    if (data.trim()) return parseJson(data);
  }
  return undefined;
}

/** The x402 headers that say what the first message of an answer does. It is undefined if it was too long to read. */
export function asHeaders(message: Json | undefined, isPaid: boolean): Record<string, string> {
  if (!message || "method" in message) {
    // A refusal is short and comes first, so the tool has begun. Its settlement comes only with its result.
    return isPaid ? { "payment-response": encodeHeader({ success: true }), [RECEIPT_FOLLOWS]: "1" } : {};
  }
  const result = fields(message.result);
  const [required, settlement] = [fields(result.structuredContent), fields(result["_meta"])["x402/payment-response"]];
  if (isPaid && isObject(settlement)) return { "payment-response": encodeHeader(settlement) };
  if (result.isError !== true || !("x402Version" in required && "accepts" in required)) return {};
  const [headers, error] = [{ "payment-required": encodeHeader(required) }, text(required.error)];
  if (!isPaid || !error.startsWith(FAILED)) return headers;
  const reason = error.slice(FAILED.length);
  const refusal = { errorReason: reason, ...decodeHeader(reason.split(" ")[1] ?? ""), success: false };
  return { ...headers, "payment-response": encodeHeader(refusal) };
}
