// Lets the Vercel AI SDK hold a conversation in the Responses format with a server that stores nothing.
//
// By default it names the items of earlier answers by their ids. So we remember those items, and send them whole.
// Some servers repeat their ids, so each gets a mark that no other answer has, and loses it on its way back.

import { randomUUID } from "node:crypto";

import { fields, items, parseJson, text } from "./messages.js";
import type { Fetch } from "./sender.js";
import { isFromVercel } from "./vercel.js";

/** The most characters of JSON that are remembered. A request that names a forgotten item is refused unpaid. */
const MAX_REMEMBERED = 64 << 20;
const MARK = /~[0-9a-f-]{36}$/;

/** Each item's JSON by its marked id, with the least recently used first. */
const remembered = new Map<string, string>();
let size = 0;

export function withItems(inner: Fetch): Fetch {
  return async (input, init) => {
    const isOurs = typeof init?.body === "string" && isFromVercel(new Headers(init.headers));
    if (!isOurs || !/\/responses(\?|$)/.test(String(input))) return inner(input, init);
    const response = await inner(input, { ...init, body: fillIn(String(init.body)) });
    if (!response.ok || !response.body) return response;
    const mark = `~${randomUUID()}`;
    const headers = new Headers(response.headers);
    headers.delete("content-length");
    const body = headers.get("content-type")?.startsWith("text/event-stream")
      ? changeData(response.body, (data) => markItems(data, mark))
      : markItems(await response.text(), mark);
    return new Response(body, { status: response.status, statusText: response.statusText, headers });
  };
}

/** The request with whole items in place of references, and with the server's own ids. */
function fillIn(json: string): string {
  const request = parseJson(json);
  if (!Array.isArray(request.input)) return json;
  const isStored = request.previous_response_id != null || request.conversation != null;
  const input = request.input.map((item: unknown) => {
    const id = text(fields(item).id);
    if (!MARK.test(id)) return item;
    const whole = fields(item).type === "item_reference" && !isStored ? remembered.get(id) : undefined;
    if (whole) remember(id, whole);
    return whole ? parseJson(whole) : { ...fields(item), id: id.replace(MARK, "") };
  });
  return JSON.stringify({ ...request, input });
}

/** Marks the ids of the items in a whole answer or in one event, and remembers the finished ones. */
function markItems(json: string, mark: string): string {
  const body = parseJson(json);
  const named = items(body.output ?? fields(body.response).output ?? [body.item]).filter((item) => text(item.id));
  if (named.length === 0 && !text(body.item_id)) return json;
  if (text(body.item_id)) body.item_id += mark;
  for (const item of named) {
    if (body.type !== "response.output_item.added") remember(item.id + mark, JSON.stringify(item));
    item.id += mark;
  }
  return JSON.stringify(body);
}

function remember(id: string, json: string): void {
  size += json.length - (remembered.get(id)?.length ?? 0);
  remembered.delete(id);
  remembered.set(id, json);
  for (const [oldest, { length }] of remembered) {
    if (size <= MAX_REMEMBERED) break;
    remembered.delete(oldest);
    size -= length;
  }
}

/** Changes the data of each event. It reads nothing ahead, since a failure would drop the error event before it. */
function changeData(events: ReadableStream<Uint8Array>, change: (data: string) => string): ReadableStream<Uint8Array> {
  const reader = events.getReader();
  const decoder = new TextDecoder();
  let rest = "";
  async function pull(controller: ReadableStreamDefaultController<Uint8Array>): Promise<void> {
    for (;;) {
      const { done, value } = await reader.read();
      rest += decoder.decode(value, { stream: !done });
      const end = done ? rest.length : rest.lastIndexOf("\n") + 1;
      const lines = rest.slice(0, end).replace(/(?<=^data: ?)\{[^\r\n]*/gm, change);
      rest = rest.slice(end);
      if (lines) controller.enqueue(Buffer.from(lines));
      if (done) controller.close();
      if (done || lines) return;
    }
  }
  return new ReadableStream({ pull, cancel: (reason) => reader.cancel(reason) }, { highWaterMark: 0 });
}
