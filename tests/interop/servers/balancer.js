// A load balancer that gives each request to the next instance in turn, whatever its path.
// Arguments: its port, and the instances' URLs.
//
// A request whose body says `cut=N` or `drop=N` is a test of the network: after N bytes of the response, the balancer
// cuts the connection, or ends the response as if it were complete. If the body says `late_errors`, the body of an
// error response arrives a moment after its headers, as it may on any network.
//
// Like a proxy that checks an API key, it turns away a request that lacks its caller's headers.

import { createServer, request as httpRequest } from "node:http";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const [port, ...instances] = process.argv.slice(2);
const keys = new Map();
let turn = 0;

const server = createServer(async (request, response) => {
  const payment = request.headers["payment-signature"];
  if (payment) {
    const { call } = JSON.parse(atob(payment)).payload.order;
    if (!keys.has(call)) keys.set(call, request.headers.authorization);
    if (keys.get(call) !== request.headers.authorization) return response.writeHead(401).end();
  }
  const target = instances[turn++ % instances.length];
  const body = await buffer(request);
  const [, fault, after = Infinity] = /(cut|drop)=(\d+)/.exec(body) ?? [];
  const outgoing = httpRequest(target + request.url, { method: request.method, headers: request.headers });
  outgoing.on("response", async (answer) => {
    response.writeHead(answer.statusCode, answer.headers).flushHeaders();
    if (answer.statusCode >= 400 && body.includes("late_errors")) await sleep(10);
    let room = answer.statusCode === 200 ? Number(after) : Infinity;
    answer.on("data", (chunk) => {
      if (room <= 0) return;
      response.write(chunk.subarray(0, room));
      room -= chunk.length;
      if (room <= 0) answer.destroy();
    });
    answer.on("close", () => {
      const endsCleanly = room <= 0 ? fault === "drop" : answer.complete;
      if (endsCleanly) response.end();
      else response.socket?.end();
    });
  });
  outgoing.on("error", () => response.socket?.end());
  response.on("close", () => response.writableFinished || outgoing.destroy());
  outgoing.end(body);
});
server.keepAliveTimeout = 0;
server.listen(Number(port), "127.0.0.1", () => console.log(`listening on http://127.0.0.1:${port}`));
