# The wallets: limits on a call, bills, and the binding to an origin

## The problem

A review of 47f7921 ran these against the wallets:

- One GET took 4,999,000 of a budget of 5,100,000. There was no limit between one voucher and the whole budget.
- A site that was not even a provider named a real one in its 402, passed the agent's voucher on, and was served as that agent.
- When the budget ran out, Anthropic's client returned 301 words of 1,000 with no exception.
- The wallet's only check of a stream counted its events. Once the gateway bills by reported usage, that check refuses honest bills.

The rules that answer them were handed to us with the design of billing by usage, and [x402.md](../../docs/x402.md) states
them. That design had already tried a ceiling on each *payment* (a site took 41 payments of 1.00 in one call), and two ways
for an x402 plug-in to learn the origin (both were relayed). This entry is about what was left to decide.

## What the ceiling counts

A provider can keep a voucher that it says it refused, so the ceiling must count what is signed. There are three ways to add that up.

| Count | What goes wrong |
|---|---|
| The sum of the call's steps | Signing the same total again, after `meterline_early`, counts twice though it can be spent once. |
| The rise of the pair's highest signed total, as the budget and the prototype do | A total that an earlier call signed and lost is free to the next, so one call can take more than its ceiling. |
| **The length of the union of the call's ranges of totals** | Neither. |

Both faults are rows in `sdk/wallet-cases.txt`, which the two languages share.

One case is left. A restarted wallet's first voucher is a guess from 0. If the hub's total turns out to be above all guesses,
they are void and do not count. If it is among them, nothing proves that it is an earlier run's, so a first call above half of
the ceiling can be refused once. We considered forgiving everything below any voucher of ours that the call did not sign itself.
But a site with two parallel calls could then show each the other's vouchers, and take five ceilings from both.

A call whose *most* is above the ceiling is allowed to start. LangChain and the Vercel AI SDK ask for up to 128,000 tokens by
default, so the other rule would refuse their default call.

## Under a stock x402 client, the wrapper signs

The design has the plug-in sign the voucher, and a wrapper beneath the client add the binding. We moved the signing down into
the wrapper too. The plug-in now returns an empty payload, and the wrapper makes the same `Call` as our own transports do, held
to the terms that the client chose. Only the second column was built.

| | The plug-in signs, and the wrapper binds | The wrapper does both |
|---|---|---|
| The owner forgets the wrapper | A voucher goes to any site, whatever `origins` says. | Nothing is signed, and the error names the wrapper. |
| Credit is kept by | the origin in the 402, which the site writes | the true origin |
| A request is lost | The client does not tell the plug-in. The next call signs past the gap and waits 3 s. `spent` was 500 for 250 charged. | `spent` is 250. |
| After `meterline_short` | The client retries at the same URL, and so at the other instance. | The wrapper goes back to the same instance. |
| Bills, early ends, the ceiling | A second implementation, in hooks that do not see a stream | The same code |

The cost is one more unpaid request the first time that a model's route is called, to fetch its price table. Also, the client's
own hooks see an empty payload, so `on_payment` is the place to log vouchers.

It let us delete a rule. Open steps were forgotten after a minute, only because stock clients never reported a network error.
That rule would now have done harm: a call that does not stream hears its settlement with the answer, which can take minutes.

## How much credit to count on

The design bounds the credit that is stranded at an instance by about one hold more than the calls that run at once. It gets
there by sending a short payment's call back to the same instance, and we took that to be enough. Our first test passed 9 cases
of 12, and we suspected its arithmetic. The fault was in the rule that we had kept from the old wallet: count on the credit in the
latest settlement.

Let large and small calls take turns, as two instances do. The small calls' instance reports little credit, so each large call
pays in full at the other, which already has plenty. No payment there is ever short, and the credit grows without bound.

The wallet now keeps a running balance for the origin, which a report can raise but not lower. Then an instance's credit grows
only when the balance is low, or by a payment that was short there. This is the credit at the fuller instance, in units, in
`test_round_robin_charges_exactly_and_strands_little_credit`. A hold is about 2,070. Each figure is one run, with Python or TypeScript, on one of two servers.

| | The bound | The latest report | **A running balance** |
|---|---|---|---|
| 60 calls, one at a time | 4,100 | 12,046 to 51,935 | 2,063 to 3,569 |
| 96 calls, eight at once | 18,700 | 9,204 to 37,199 | 6,410 to 8,448 |
| Payments for the 60 calls | | 62 to 75 | 62 to 75 |
| Payments for the 96 calls | | 96 to 97 | 98 to 102 |

So the price is a few more short payments, each of which is one more round trip. We also considered naming the instance in every
settlement, and counting on the largest figure. That needs a rule for forgetting an instance that has gone. A balance corrects
itself, because each short payment lowers it.

## Telling the reader at once

When the wallet stops paying for a stream with no running counts, the gateway reads on to the end of the answer before it can
send a bill. The first specification said that the wallet should tell its reader at once. We saw three ways.

- Cut the stream when the payment fails. That drops output which is paid for and still on its way. And in blocking Python the
  reader is inside `recv`, where another thread cannot wake it without reaching for the socket.
- Pay on the reading thread. That is simplest, but every payment would pause the visible stream for a round trip.
- **Have the gateway send a `stopped` note** when it has released all that was paid for. The wallet ends the stream there.

Clients stop reading at `[DONE]`, so an error event after it is never seen. The wallet therefore looks at each event that might
be the last, and replaces it if no bill has come. In TypeScript a stream that fails drops what it has queued, so the wallet's stream
has no queue.

One case does not raise. If a stream fails before any output, the Vercel AI SDK takes it for a refused request, and its
`textStream` reports those only to `onError`, whatever the server. (`await text` throws.) We could force an exception only by
making up output, so the guide says it instead.

## One flow for both Python transports

A call now has up to four stages: the 402, the first payment, the return to an instance, and an amount due. As a state machine
with one `hear` method, as before, that was hard to follow. It is now a generator that yields each request, and reads from top to
bottom like its `async` twin in TypeScript.

## Costs

CPU time in Python, from a throw-away driver on a busy machine, in two turns each:

| | 47f7921 | Now |
|---|---|---|
| Reading one event | 10.6 and 8.2 µs | 10.5 and 5.9 µs |
| Signing one payment | 39 and 28 µs | 83 and 53 µs, since the binding is a second signature |

## Can the tests fail?

We broke the Python SDK in four ways at once: skip the bill's arithmetic, forget a call's earlier vouchers, take a cut
connection for the end of a stream, and send a short payment's call back to the balancer. The interop test meant for each one
failed. The last left 66,548 of credit at one instance after 60 calls, which is 32 holds.
