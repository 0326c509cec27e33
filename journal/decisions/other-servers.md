# Bills for other people's servers and clients

## The problem, and how we knew

The gateway had been tested with llama.cpp and with a stand-in that wrote usage as OpenAI and Anthropic do, and each stock client
asked one question. Then 35 public bug reports about similar gateways were turned into small inputs, and 21 failed here too. Every
model server in this entry was a stand-in that behaves as such a report describes. No hosted API, Codex or Claude Code was run.

Amounts are units, at $3 for a million tokens of input and $15 of output. Each row is one change by itself.

| Case | Before | After |
|---|---|---|
| 900 reasoning tokens outside `completion_tokens` | charged 750 | 14,250 |
| Cache hits under DeepSeek's name | charged 15,150 | 2,190 |
| Cache writes under LiteLLM's name | charged 15,150 | 18,750 |
| `input_tokens: 0` in `message_delta` | charged 150 | 15,150 |
| A whole stream with no `[DONE]` | charged 750, and an error | an answer for 750 |
| One `thinking` block in the history of a call worth 450 | paid 394,716 | 1,820 |
| A `reasoning` item, streamed with no `tokens_per_s` | paid 765,000 | 18,627 |
| A cost header of `0.00215` | charged 1 | 2,150 |
| A first token after 35 s | charged 18,138 for no words | all 400 words, for 24,123 |

The choices below were made by argument, and only the chosen design was built.

## Usage

A dialect for each `server` would not help, since most of these servers are `generic`, and proxies mix the names. So one reader takes
the largest of a count's names.

The first rule for hidden reasoning was "output is at least the total less the prompt". That is wrong for a proxy whose prompt
count leaves out the cache while its total includes it: cached tokens would cost fifty times their price. So the rest of a total is
output unless it equals the cache's tokens.

One form has no certain reading: `message_start` has only an input count, and `message_delta` adds only cache reads. We take the first
count for the whole prompt, since a server that knew the uncached part would have known the cache too. A mistake favours the payer.

## Reasoning in the history

It is bounded by its bytes, encrypted or not. The true bound on an encrypted item is `max_output`, but an agent sends dozens, and
their sum is the context again. Base64 of even compressed text has about two bytes for a token. If a server's item is only a handle,
the provider loses the excess, and the log says that a prompt passed its bound. Only an item that a storing server would look up
by its id counts as `max_output`.

## Clients that count on stored responses

The gateway sends `store: false`, since a stream gives its ids out before it is paid for. The Vercel AI SDK does not know that, and sends
`item_reference`.

| Option | Why not |
|---|---|
| Store, and have each stream pay its most first | Every client's default stream would prepay its whole limit. A reference would also need a bound, which its bytes do not give. |
| Store, and delete what is left unpaid | The payer can use the item before the deletion. |
| Keep items in the gateway | Instances would have to share them, and the wallet could not bound the prompt. |
| Only document `store: false` | The default would still fail. |
| **Remember items in `payingFetch`** | Chosen. It works with every server, and the bound stays exact. It does not outlive the process, and a reference is then refused unpaid. |

A server may repeat its ids, and one conversation would then get another's text. So the wallet gives each answer's ids a random mark.

Other clients send a reasoning item back with only its id. The gateway leaves that out, with the ids that would make OpenAI ask for it.
To always ask for encrypted reasoning would keep more of it, but models that do not reason are reported to refuse that. So it is asked for
once a request shows that the model reasons, and a client that names no `reasoning` loses that of its first step.

We first refused references at the gateway alone. A wallet that knew the prices still paid with its request, so the rule is in the quote too.

## Silence

A stream with running counts owed a tenth of its most after 30 s of silence, since a payer may ask for tokens that make no events. To
delete that rule would let a server work unpaid for `upstream_timeout_s`. To assume a speed would add a constant, and only move the
failure to a longer wait. But these servers send an event with their first token, so silence before it is a queue, a cold start or the
prompt, which the first payment covers. The clock now starts at the first event.

A later silence asks for a tenth of what the call can have cost, which `tokens_per_s` lowers. To decline at once is free if nothing has
been released. That costs the provider a prompt and 30 s of work, of which only the prompt was paid before. A payer that lets the
server run on to the timeout is charged as before.

## A limit in a small context

vLLM refuses a limit that does not fit beside the prompt, and the gateway cannot count tokens. With no limit at all, a wrong `context`
would let a server write unpaid. What the bound on input leaves is sure to fit, but is nothing once a prompt fills a quarter of the
context. So the limit is the largest of that, half of what an estimate leaves, and a sixteenth of the context. A prompt that is far denser
than four bytes a token can still be refused, at no charge, and an answer can end with `length` before the context is full.

## A cost with no `$`

`122.5` was documented to mean units, and LiteLLM's `0.00215` means dollars. A setting alone would leave the default a million times too
low. To read all decimals as dollars would charge `most` for `122.5`. The two readings are a factor of a million apart, so the route's
`most` tells them apart, but for a cost below one unit, which we take for the rarer. `cost_unit` settles either.

## Tests whose set-up changed

The stand-in APIs of `tests/attacks/gateway` and `tests/promises` send no length, so their routes have `allow_unframed`, and
deal the same faults as before. The unit test of silence now sends a first event before it.
