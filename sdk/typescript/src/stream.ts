// Reads a model's event stream: takes the gateway's notes out, and makes sure that an early end is an error.
//
// This is "Streams" in docs/x402.md. It does no I/O.

import type { Call } from "./call.js";
import { fields, type Json, type Need, parseJson, parseNeed, PaymentError, text } from "./messages.js";

const MAX_EVENT_BYTES = 16 << 20;
/** The `type` of the event that completes a stream. Chat streams end with `[DONE]` instead. */
const LAST_EVENTS = ["message_stop", "response.completed", "response.incomplete"];

const NOTE = ": meterline ";
const END_OF_EVENT = /(?:\r\n|\n|\r(?!\n)){2}/;
/** Most events are output, and pass without being parsed. Only one that matches this can end a stream. */
const MAY_END_STREAM = /\[DONE\]|"(?:error|message_stop|response\.completed|response\.incomplete)"/;

/** Give it each chunk, and call `finish` at the end. Either throws if the stream has failed. */
export class StreamReader {
  #isBilled = false;
  #isComplete = false;
  #unfinished = "";
  #unfinishedBytes = 0;

  constructor(private readonly call: Pick<Call, "checkBill" | "declined" | "noteNeed" | "noteUnanswered" | "path">) {}

  /** The events that `chunk` completes: text for the caller, and needs for the transport to pay. */
  *feed(chunk: string): Generator<string | Need> {
    const endOfEvent = new RegExp(END_OF_EVENT, "g");
    endOfEvent.lastIndex = Math.max(0, this.#unfinished.length - 3);
    const buffer = this.#unfinished + chunk;
    let start = 0;
    while (endOfEvent.test(buffer)) {
      yield* this.#read(buffer.slice(start, endOfEvent.lastIndex));
      start = endOfEvent.lastIndex;
    }
    this.#unfinished = buffer.slice(start);
    this.#unfinishedBytes = start
      ? Buffer.byteLength(this.#unfinished)
      : this.#unfinishedBytes + Buffer.byteLength(chunk);
    if (this.#unfinishedBytes > MAX_EVENT_BYTES) {
      throw new PaymentError("bad_response", `an event is longer than ${MAX_EVENT_BYTES} bytes`);
    }
  }

  finish(cause = "the connection was closed"): void {
    if (this.#isComplete) return;
    this.call.noteUnanswered();
    throw this.call.declined ?? new PaymentError("stream_broken", `the stream ended early: ${cause}`);
  }

  *#read(event: string): Generator<string | Need> {
    // A CRLF that was split between two chunks leaves its LF at the start of the next event.
    if (event.startsWith("\n")) {
      yield "\n";
      event = event.slice(1);
    }
    if (event.startsWith(NOTE)) {
      yield* this.#readNote(parseJson(event.slice(NOTE.length)));
      return;
    }
    if (MAY_END_STREAM.test(event)) this.#checkEnding(event);
    yield event;
  }

  *#readNote(note: Json): Generator<Need> {
    if ("need" in note && !this.#isBilled) {
      this.call.noteNeed();
      yield parseNeed(fields(note.need), this.call.path);
    } else if ("bill" in note) {
      this.call.checkBill(fields(note.bill));
      this.#isBilled = true;
    } else if ("stopped" in note) {
      throw this.#failure(fields(note.stopped));
    }
  }

  #checkEnding(event: string): void {
    const lines = event.split(/[\r\n]/).filter((line) => line.startsWith("data:"));
    const data = lines.map((line) => line.slice("data:".length)).join("\n");
    const body = parseJson(data);
    if (body.type === "error") throw this.#failure(fields(body.error ?? body));
    if (data.trim() === "[DONE]" || LAST_EVENTS.includes(text(body.type))) {
      // Clients stop reading at the last event, so a missing bill must be reported in its place.
      if (!this.#isBilled) this.call.checkBill({});
      this.#isComplete = true;
    }
  }

  #failure(error: Json): PaymentError {
    const code = text(error.code) || "upstream_failed";
    if (this.call.declined && (code === "payment_declined" || code === "payment_timeout")) return this.call.declined;
    return new PaymentError(code, text(error.message) || "no reason given");
  }
}

/** The event that precedes a failed read. It has the fields that each format's clients look for. */
export function errorEvent(error: PaymentError): string {
  const details = { code: error.code, message: error.detail, param: null };
  const data = { type: "error", sequence_number: 0, ...details, error: { type: "payment_error", ...details } };
  return `event: error\ndata: ${JSON.stringify(data)}\n\n`;
}
