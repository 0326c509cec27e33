# Selling MCP tools

## The problem

With `/mcp` as a route at 0.01, one useful call cost 0.07: the handshake, the list, a ping, a failed tool and an unknown tool were charged too.
Only the chosen options were built. The others were reasoned, from the official SDKs' source.

## Where the payment travels

| Option | Verdict |
|---|---|
| Inside the messages, as `@x402/mcp` does | The gateway would rewrite results, a settlement could come only with the last message, and the proxy would need a second way to pay. |
| **In HTTP's headers** | Chosen. A tool is a fixed price that the body selects, so orders, stored answers and retries are unchanged. The wallets only had to remember offers by method and name as well as by URL. |

To pay an `@x402/mcp` server, a layer beneath the SDKs' paying transports turns its messages into those headers.
Our first guess was that this needed only the client's half. But that package drops all of a failed settlement except its reason, and a new wallet's first order is always refused with the total that it needs.
So the server's plug-in puts the settlement into the reason, if the payload asks for that.

The Python client shows "Server returned an error response" for any error that is not JSON-RPC, so wallets and the proxy now refuse a JSON-RPC request in that shape.

## What is charged

| Option | Verdict |
|---|---|
| Only results that are no error | A payer can cancel a tool after its progress has carried the work. |
| Read the whole answer, and then decide | A tool that asks its client a question would never end. |
| Every answer with status 200 | It charges for a call that the server refused. |
| **Hold the head until the first message, and decide by that** | Chosen. A refusal always comes first. Most answers are one message, and so leave whole after their charge. That matters, since the Python client hangs up at the response. |

A timeout and a status of 500 are charged, because a payer can cause both, by a cancellation or by ending its session. An honest payer therefore paid for a server that hangs, until [that rule was replaced](../bugs/gateways/tool-is-charged-with-no-response.md).
So that a server which cannot be reached is not taken for one that hangs, connecting may take only nine tenths of `upstream_timeout_s`.

## What is left

- The gateway keeps no sessions, so it cannot see two requests of one session with the same `id`. A server that routes answers by `id` alone might give a free request's refusal to a paid call that it also runs. We did not try to win that race.
- `tools/list` is passed on as it is, with no prices.
