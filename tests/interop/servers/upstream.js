// The work behind the tests' paywalls: a plain API, and a stand-in for a model server. It knows nothing of payment,
// and counts what it does, by `tag`.
//
//   GET  /work?tag=&together=N     answers once N calls with that tag are inside it at the same time,
//                &ms=&status=      and then after this long, with this status,
//                &mib=             and with this many MiB of spaces after its text
//   GET  /count?tag=               calls begun and tokens sent
//   GET  /release?tag=
//   POST /v1/chat/completions, /v1/responses or /v1/messages
//
// The model's answer is numbered tokens, up to the request's limit. Words in the prompt direct it:
//
//   tag=TAG
//   tokens=N       stop after this many tokens of text
//   batch=N        put this many tokens in each event
//   reasoning=N    first use up this many tokens of output, and show nothing of them
//   hold=N         wait for /release after this many tokens of text
//   crash=N        cut the connection after this many tokens of text
//   pad=N          end an answer that is not streamed with this many MiB of spaces
//   quit=N         end the body cleanly after this many tokens of text, without the format's last events

import { createServer } from "node:http";
import { Readable } from "node:stream";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

import { FORMATS } from "./formats.js";

/** Every prompt is reported as these counts. Each kind of input has another count, so that no two can be confused. */
const PROMPT_USAGE = { input: 17, cached: 11, written: 7 };

const MIB_OF_SPACES = Buffer.alloc(1 << 20, " ");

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
  response.writeHead(together ? Number(query.get("status") ?? 200) : 504);
  const mib = Number(query.get("mib"));
  if (!mib) return response.end("work");
  Readable.from(["work", ...Array(mib).fill(MIB_OF_SPACES)]).pipe(response);
}

/** What the request tells the model to do. */
function scriptOf(request) {
  const words = JSON.stringify(request.messages ?? request.input).matchAll(/(\w+)=(\w+)/g);
  const script = { tokens: Infinity, batch: 1, reasoning: 0 };
  for (const [, name, value] of words) script[name] = name === "tag" ? value : Number(value);
  const limit = request.max_completion_tokens ?? request.max_tokens ?? request.max_output_tokens;
  script.reasoning = Math.min(script.reasoning, limit);
  script.tokens = Math.min(script.tokens, limit - script.reasoning);
  return script;
}

async function generate(format, request, response) {
  const script = scriptOf(request);
  const state = stateOf(script.tag);
  const tokens = Array.from({ length: script.tokens }, (_, number) => `${number}é`);
  const usage = (sent) => ({ ...PROMPT_USAGE, output: script.reasoning + sent, reasoning: script.reasoning });
  state.calls++;

  if (!request.stream) {
    const body = JSON.stringify(format.whole(tokens.join(""), usage(tokens.length)));
    response.writeHead(200, { "content-type": "application/json" });
    if (script.crash === undefined) return response.end(body + " ".repeat((script.pad ?? 0) << 20));
    return response.write(body.slice(0, body.length / 2), () => response.socket.end());
  }

  response.writeHead(200, { "content-type": "text/event-stream" });
  response.write(format.open({ ...usage(0), output: 0, reasoning: 0 }));
  // Reasoning takes as long as text does: at least 1 ms for each batch.
  await sleep(script.reasoning / script.batch);
  for (let sent = 0; sent < tokens.length && !response.destroyed; sent += script.batch) {
    await (sent === script.hold ? state.released : sleep(1));
    if (sent >= script.crash) return response.socket?.end();
    if (sent >= script.quit) return response.end();
    const batch = tokens.slice(sent, sent + script.batch);
    response.write(format.piece(batch.join(""), usage(sent + batch.length)));
    state.tokens += batch.length;
  }
  response.end(format.close(tokens.join(""), usage(tokens.length)));
}

const server = createServer(async (request, response) => {
  const { pathname, searchParams: query } = new URL(request.url, "http://upstream");
  if (pathname in FORMATS) {
    const body = await json(request);
    return generate(FORMATS[pathname](body), body, response);
  }
  const state = stateOf(query.get("tag"));
  if (pathname === "/work") return work(query, state, response);
  if (pathname === "/release") state.release(true);
  response.end(JSON.stringify({ calls: state.calls, tokens: state.tokens }));
});
server.keepAliveTimeout = 0;
server.listen(0, "127.0.0.1", () => console.log(`listening on http://127.0.0.1:${server.address().port}`));
