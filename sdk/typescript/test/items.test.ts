// The items that the Vercel AI SDK names by their ids. Its whole conversations are in tests/interop.

import assert from "node:assert/strict";
import { test } from "node:test";

import { withItems } from "../src/items.js";

const ADDRESS = "http://shop.example/v1/responses";
const message = (content: string) => ({ type: "message", id: "msg_1", content });

/** Sends `request`, which the server answers with `answer`. Gives what the server got, and what the client gets. */
async function exchange(request: object, answer = Response.json({}), agent = "ai-sdk/openai") {
  let sent = "";
  const fetch = withItems((_, init) => {
    sent = init?.body as string;
    return Promise.resolve(answer);
  });
  const response = await fetch(ADDRESS, {
    method: "POST",
    body: JSON.stringify(request),
    headers: { "user-agent": agent },
  });
  return { input: (JSON.parse(sent) as { input: unknown }).input, response };
}

async function referenceTo(item: object, agent?: string) {
  const { response } = await exchange({}, Response.json({ output: [item] }), agent);
  const { output } = (await response.json()) as { output: [{ id: string }] };
  return { type: "item_reference", id: output[0].id };
}

test("a reference becomes its own item, even if the server has given another the same id", async () => {
  const input = [await referenceTo(message("first")), await referenceTo(message("second"))];
  assert.deepEqual((await exchange({ input })).input, [message("first"), message("second")]);
});

test("a reference keeps the server's id if the server stores items, the item is forgotten, or another client asks", async () => {
  const plain = { type: "item_reference", id: "msg_1" };
  const input = [await referenceTo(message("first"))];
  assert.deepEqual((await exchange({ input, previous_response_id: "resp_1" })).input, [plain]);
  await referenceTo(message("a".repeat(64 << 20)));
  assert.deepEqual((await exchange({ input })).input, [plain]);
  assert.deepEqual(await referenceTo(message("first"), "OpenAI/JS"), plain);
});

test("a stream that fails gives all of its events first, wherever it was cut", async () => {
  const events = 'data: {"delta":"é"}\n\nevent: error\ndata: {"type":"error"}\n\n';
  const bytes = [...Buffer.from(events)];
  const pull = (source: ReadableStreamDefaultController) =>
    bytes.length > 0 ? source.enqueue(Uint8Array.from(bytes.splice(0, 1))) : source.error(new Error("cut"));
  const body = new ReadableStream({ pull }, { highWaterMark: 0 });
  const { response } = await exchange({}, new Response(body, { headers: { "content-type": "text/event-stream" } }));
  const pieces: Uint8Array[] = [];
  await assert.rejects(async () => {
    for await (const piece of response.body ?? []) pieces.push(piece as Uint8Array);
  }, /cut/);
  assert.equal(Buffer.concat(pieces).toString(), events);
});
