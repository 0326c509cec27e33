// Makes the Vercel AI SDK throw when a stream fails before its first output.
//
// Its providers read ahead to that output. They take an earlier failure for a refused request, which `textStream`
// reports only to `onError` before it ends as if the answer were empty. After that point a failed read is thrown.
// So we send one event that ends the read-ahead and adds nothing to the answer. Other clients do not get it.

const MESSAGE_START = { type: "message_start", message: { usage: { input_tokens: 0 } } };
/** In OpenAI's formats only output, or an event that fails validation, ends the read-ahead. */
const NOT_A_CHUNK = { meterline: "the stream failed before any output, and the next error says why" };
const ENDS_READ_AHEAD = /"(?:content|refusal)": ?"[^"]|"tool_calls"|"response\.output_item\.added"|"message_start"/;

/** Whether a request with these headers is one of that SDK's. */
export function isFromVercel(headers: Headers): boolean {
  return headers.get("user-agent")?.includes("ai-sdk/") ?? false;
}

export class ReadAhead {
  #isUnderWay: boolean;
  readonly #ending: object;

  /** `headers` are those of the client's request. */
  constructor(headers: Headers) {
    this.#isUnderWay = isFromVercel(headers);
    this.#ending = headers.has("anthropic-version") ? MESSAGE_START : NOT_A_CHUNK;
  }

  /** Notes an event that the client was given. */
  note(event: string): void {
    if (this.#isUnderWay && ENDS_READ_AHEAD.test(event)) this.#isUnderWay = false;
  }

  /** The events to send before an error. */
  *end(): Generator<string> {
    if (this.#isUnderWay) yield `data: ${JSON.stringify(this.#ending)}\n\n`;
  }
}
