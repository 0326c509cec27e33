// A proxy that records a model server's answers, so that a test can compare a charge with what the server reported.
// It goes between the gateway and the server, and changes nothing. Argument: the server's URL.
//
//   GET /recorded?payer=ACCOUNT    lists { path, answer } for each call that the gateway made for that account

import { createServer, request as httpRequest } from "node:http";

const target = process.argv[2];
const calls = [];

function forward(request, response) {
  const call = { payer: request.headers["meterline-payer"], path: request.url, chunks: [] };
  calls.push(call);
  // Each call has a connection of its own, because llama.cpp now and then drops one that is reused.
  const headers = { ...request.headers, connection: "close" };
  const outgoing = httpRequest(target + request.url, { method: request.method, headers, agent: false }, (answer) => {
    const { connection, ...answerHeaders } = answer.headers;
    response.writeHead(answer.statusCode, answerHeaders);
    answer.on("data", (chunk) => {
      call.chunks.push(chunk);
      response.write(chunk);
    });
    answer.on("close", () => (answer.complete ? response.end() : response.socket?.end()));
  });
  outgoing.on("error", () => response.socket?.end());
  response.on("close", () => outgoing.destroy());
  request.pipe(outgoing);
}

const server = createServer((request, response) => {
  const { pathname, searchParams } = new URL(request.url, "http://recorder");
  if (pathname !== "/recorded") return forward(request, response);
  const found = calls.filter((call) => call.payer === searchParams.get("payer"));
  response.end(JSON.stringify(found.map(({ path, chunks }) => ({ path, answer: Buffer.concat(chunks).toString() }))));
});
server.keepAliveTimeout = 0;
server.listen(0, "127.0.0.1", () => console.log(`listening on http://127.0.0.1:${server.address().port}`));
