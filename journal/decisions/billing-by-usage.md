# Billing by usage

## The problem, and how we knew

The first gateway counted one token for each event of a stream. A review that used it as a customer would, with
running code, found that this gave wrong answers about money:

- vLLM lets the request choose how many tokens go into an event. With `stream_interval`, 4,000 tokens cost 2.
- Prompts were free. One of 500,000 words cost 1. Hidden reasoning was free too.
- A call that does not stream got 400, and that is every framework's default.
- Stock clients took a stream that had run out of money, or whose server had crashed, for a finished one.
- Any site could relay an agent's voucher to a real provider, and be served there as that agent.

## The options

The design was handed to us, with a prototype in Python that had been run against llama.cpp and vLLM. The figures in
this section are from that prototype, which is not in this repository.

| Option | What happened |
|---|---|
| Reserve the worst case, and return the rest, as other gateways do | They reserve from a balance, which costs nothing. Our payments cannot be taken back, so the excess is stranded at one instance of one provider. LangChain asks for 128,000 tokens by default, which is $3.20 at $25 / 1M. |
| Meter a stream by the length of its text | On both real servers, a payer could have 300 tokens made that print nothing. Hidden reasoning does the same. |
| Charge afterwards, and let a payer owe | A cheat opens another account. A debt above a wallet's ceiling locks an honest payer out for good. |
| **Let the server work a little ahead, and release only what the funds cover** | No output was released unpaid in seven attacks on each server. In 400 calls, no charge differed from the price of the report. |

We chose the last. [docs/x402.md](../../docs/x402.md#billing-by-usage) has its rules, and
[docs/providers.md](../../docs/providers.md#what-you-can-lose) its bounds. Three more results came with it:

- Of 24 ways to read a stream in the stock clients, 21 take a clean early end for success. Only an error event together
  with a cut connection raises in all 24.
- With two instances in round robin, the old wallet stranded a whole hold on each of 200 calls. So a payment that comes up
  short is sent again to the same instance.
- A binding to the 402's `resource.url` could be relayed, since the hostile site writes it. The binding names the origin of
  the request that carries the payment.

## What we decided while building it

These were decided by argument, and only the chosen design was built. Each has a test in `tests/attacks/gateway` or
`crates/gate/src/billing`.

- **The payer names its first payment in `accepted.amount`.** The prototype had a header to tell our wallets from stock x402
  clients. A stock client leaves the 402's amount, which is the most, so no header is needed. A wallet that works out too
  little is refused before its voucher is sent, so a difference between two implementations costs a round trip and no money.
- **The size of tools is a formula, and not a serialiser's output.** Three languages must agree on it to the byte.
  `crates/gate/tests/quotes.json` was made by running the specification's own pseudocode, and Rust and both SDKs are tested against it.
- **Only a request's top level is written anew.** Writing all of it with `serde_json` would sort the keys of a schema, and a
  model's output follows their order. Nested values pass as they were written, and a nested key that appears twice is refused.
- **The gateway reads the server ahead of the money,** up to 1 MiB. Real servers go on generating while their reader stalls.
  If each request for money had a timeout of its own, a payer could buy 100 tokens a minute while the server made 64,000. Now
  one request covers all the work so far, and the timeout runs from the arrival of the oldest unpaid event.
- **A stream with running counts that falls silent owes the usual prepayment.** Such a call prepays only for its input, because
  the server can be stopped at the next event. But a payer may be able to ask for tokens that make no events.
- **The body of a server's 5xx, and its error events, stay at the gateway.** A failed call is free, and a server that cannot parse
  its own output may quote it.
- **A stream is charged at checkpoints, and the bill corrects them.** Otherwise a crash of the gateway would give away every
  stream under way. The final report can be lower than a checkpoint, so the store has a refund.
- **A redirect is free only if it leads to another priced route.** One to a free route of the same API could carry the work.
- **Unpaid bodies and connections are evicted, oldest first.** A request must now be read before its price is known, so 8,192
  strangers could have held 4 MiB each. Refusing newcomers at a limit would let the strangers keep everyone else out. We then
  tried plain idle connections, and found that they had always been able to shut a gateway: with a limit of 64, an honest payer got no
  answer in 30 s. One payer's stalled uploads did the same.

## What it costs

`cargo run --release --example gate_load -- --streams N --answers 2 --only-gate` gives the gateway one core. Each stream has
100 tokens a second, with vLLM's running counts in every event. **These runs shared 32 cores with other work, at a load of
50 to 100, and the gateway's core was not kept free. Only large differences mean anything.** Each figure is the middle of three
runs, taken in turn with runs of `47f7921`. Latencies are in ms.

| 200 streams | First token, p50 | Any token, p50 | p99 | CPU for a token, in µs: own + kernel |
|---|---|---|---|---|
| `47f7921` | 4.7 | 0.38 | 4.0 | 10.8 + 19.6 |
| `e72ecf2`, as first written | 6.2 | 0.51 | 6.5 | 12.5 + 20.4 |
| `47f7921`, later | 5.4 | 0.45 | 5.3 | 12.2 + 20.5 |
| `1e9b6b3`, with one poll for each token | 6.8 | 0.42 | 4.8 | 12.9 + 22.8 |
| the same, with no running counts | 6.2 | 0.41 | 4.9 | 12.4 + 22.5 |

So a first token costs about 1.4 ms more. It now waits for its request to be read and checked, and for a second signature.

We had guessed that parsing the running counts would be the cost. At this load it hardly shows. The first version also polled
each stream a second time after each token, only to find nothing. The gap in later tokens closed when that went, though noise may
explain some of it.

With 1,000 streams the core is saturated, and then a little more work makes a much longer round:

| 1,000 streams | First token, p50 | Any token, p50 in each run | CPU for a token, in µs |
|---|---|---|---|
| `47f7921` | 9.7 | 13.6, 15.6, 13.6 | 4.9 + 8.3 |
| `1e9b6b3` | 18.4 | 19.6, 25.7, 20.5 | 5.5 + 7.4 |
| `47f7921`, later and with more noise | 31.1 | 27.5, 11.5, 28.5 | 5.1 + 7.5 |
| with key tables for known signers | 22.8 | 24.9, 18.1, 52.5 | 5.4 + 7.8 |

A profile had 9.8% of the core in signatures. Checking a known signer with the hub's own verifier brought that to 2.7%. JSON
takes 7%, and the store's threads 12%. The last two rows are too noisy to say how much slower a saturated core still is.

### On a quiet machine

`172022f` then took three turns with `47f7921` on a 32-core machine without AVX-512 that ran nothing else. Each cell has the three runs in order, in ms.

| Streams | Commit | Any token, p50 | Any token, p99 | First token, p50 | First token, p99 |
|---|---|---|---|---|---|
| 200 | `47f7921` | 0.31, 0.30, 0.27 | 1.10, 1.22, 0.89 | 3.75, 3.32, 3.30 | 5.7, 4.9, 5.5 |
| 200 | `172022f` | 0.27, 0.30, 0.25 | 1.11, 1.08, 0.88 | 4.67, 4.64, 4.35 | 8.6, 7.0, 6.6 |
| 1,000 | `47f7921` | 14.6, 15.3, 12.1 | 70, 70, 38 | 4.95, 5.39, 4.16 | 13.4, 13.6, 11.3 |
| 1,000 | `172022f` | 17.5, 19.1, 13.9 | 86, 84, 59 | 8.46, 9.62, 7.12 | 16.1, 19.1, 14.2 |

In the middle runs, later tokens are no slower with 200 streams, and 20% slower with 1,000, at both p50 and p99. The aim was at most 25%. The margin is small
beside the spread: in the third turn, p99 was 54% higher. A first token costs 1.3 ms more with 200 streams, and 3.5 ms more with 1,000. Peak memory with 1,000 streams rose from 137 MB to 194.

`809182b` later took three turns with `47f7921` on a Zen 5, with 1,000 streams. **The middle run's p50 was then 34% higher, which misses the aim,** and its p99 21% higher. The third turn was faster than the old code.

| Commit | Any token, p50 | Any token, p99 | First token, p50 | CPU µs a token |
|---|---|---|---|---|
| `47f7921` | 9.4, 10.5, 11.7 | 30, 39, 48 | 3.2, 3.4, 3.5 | 12.5, 12.9, 12.9 |
| `809182b` | 16.5, 14.1, 10.2 | 69, 47, 34 | 7.0, 6.0, 5.1 | 13.2, 13.4, 13.3 |
