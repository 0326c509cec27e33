// The work behind every paywall of the tests. It knows nothing of payment, and counts what it does, by `tag`.
//
//   GET  /work?tag=&together=N           answers once N calls with that tag are inside it at the same time,
//                &ms=&status=            and then after this long, with this status
//   POST /v1/chat/completions            streams `max_tokens` numbered tokens. The tag is `model`.
//                                        It stops before token `metadata.hold`, until /release
//   GET  /count?tag=                     calls begun and tokens sent
//   GET  /release?tag=

import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const tags = new Map();

function stateOf(tag) {
  if (!tags.has(tag)) {
    const state = { calls: 0, tokens: 0 };
    state.released = new Promise((resolve) => (state.release = resolve));
    tags.set(tag, state);
  }
  return tags.get(tag);
}

async function work(query, state, response) {
  if (++state.calls >= Number(query.get("together"))) state.release(true);
  const together = await Promise.race([state.released, sleep(30_000, false)]);
  await sleep(Number(query.get("ms")));
  response.writeHead(together ? Number(query.get("status") ?? 200) : 504).end("work");
}

async function stream({ model, max_tokens, metadata }, response) {
  const state = stateOf(model);
  const send = (delta, finish_reason = null) => {
    const chunk = { id: "1", object: "chat.completion.chunk", model, choices: [{ index: 0, delta, finish_reason }] };
    response.write(`data: ${JSON.stringify(chunk)}\n\n`);
  };
  state.calls++;
  response.writeHead(200, { "content-type": "text/event-stream" });
  send({ role: "assistant", content: "" });
  for (let token = 0; token < max_tokens && !response.destroyed; token++) {
    await (`${token}` === metadata?.hold ? state.released : sleep(1));
    send({ content: `${token}é` });
    state.tokens++;
  }
  send({}, "stop");
  response.end("data: [DONE]\n\n");
}

const server = createServer(async (request, response) => {
  const { pathname, searchParams: query } = new URL(request.url, "http://upstream");
  if (pathname === "/v1/chat/completions") return stream(await json(request), response);
  const state = stateOf(query.get("tag"));
  if (pathname === "/work") return work(query, state, response);
  if (pathname === "/release") state.release(true);
  response.end(JSON.stringify({ calls: state.calls, tokens: state.tokens }));
});
server.keepAliveTimeout = 0;
server.listen(0, "127.0.0.1", () => console.log(`listening on http://127.0.0.1:${server.address().port}`));
