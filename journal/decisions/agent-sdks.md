# The SDKs: what an agent may believe

An agent talks only to providers, and any of them may lie. The official x402 clients add limits of
their own: they retry a payment once, and never tell a plug-in about a network error.

All timings here are from a 32-core machine at a load average of 60 to 100. Read them as rough.

## Parallel calls

Earlier measurements, with 20 calls at once: signing on from the last total overpaid in 5 runs of 6,
and a queue for each pair was exact but took 2.3 s for calls of 100 ms. The wallet instead signs
consecutive exact steps, and the servers sort them. `tests/interop` proves the overlap without a clock:
the upstream answers nobody until all 20 are inside it. By the clock (`tests/interop/run -s`; five
clients against three servers, two runs), one call took 110 to 174 ms and twenty took 174 to 956 ms,
with a median of about 240. So twenty cost about two calls' time here, not one. We had not separated
the sorting from the clients' own work.

## Where the time of twenty went

Much of it was the busy machine. On quiet ones, with a throw-away driver over `tests/interop`'s world, we found three parts.

- **A stall in our FastAPI test server.** One call alone took up to 204 ms. It made its own socket, on which asyncio
  does not turn Nagle's algorithm off. With that set, one call takes 112 to 116. The example never had the fault.
- **The clients' and middlewares' own work,** twenty times over on one thread. With no payment at all, twenty take 112
  to 149 ms. The stock x402 clients make two requests for each call, and a middleware makes another.
- **Sorting.** The till's new histogram gave a mean wait of 6 to 48 ms. An early voucher waited 2 ms for each step
  that it was ahead, its own included. Now it waits 1 ms for each *other* step, and the mean is 5 to 34.

Twenty calls of 100 ms on a quiet Zen 3, in ms, before and after that change. Each is the median of five bursts in
one run. One call took 106 to 116.

| Client | No payment | Gate | Express | FastAPI |
|---|---|---|---|---|
| x402, Python | 149, 148 | 237, **199** | 249, **230** | 259, **224** |
| x402, TypeScript | 116, 112 | 170, **147** | 194, **166** | 195, **173** |
| ours, Python | 118, 116 | 143, **135** | 175, **171** | 186, **182** |
| ours, Python async | 115, 114 | 135, **137** | 183, **157** | 195, **177** |
| ours, TypeScript | 116, 113 | 151, **143** | 174, **167** | 198, **184** |

So twenty take 1.3 times one call with our transports and the gate, 1.4 to 1.6 with a stock client or middleware, and
about 2 with the stock Python client. In turn they would take 20. On a Zen 5, before both changes, the gate's column was
196, 125, 130, 117 and 128.

## A chain need not wait for commits

On a Zen 5 that was losing 1.5 cores to its host, a payment in a burst waited 60 to 99 ms at the till, for four clients of five. Each early voucher
had a timer of its own, and waited for one answer before it tried again. So a try that came a moment too soon cost a commit and a new pause,
and all behind it missed their turns too.

But the hub decides in the order of its log, and one commit can hold many tries. So now each instance sends a pair's waiting vouchers in order, on
every tick of 1 ms, with up to 8 copies of each unanswered (`client::lobby`). The pause grows as before while the total stands still. The cost is more refused
copies while a burst lasts. The other option was for the hub to keep early vouchers. That would put waiting into the replicated
state, and make every early refusal [a doubt](paying-over-http.md#a-refusal-that-is-not-the-last-word), so we did not build it.

Both designs ran against one hub on a calm Zen 5, taking turns (the first is in `f2cd6ae`). Twenty at once, alternating between two gates, in ms: median, and worst.

| | A timer for each | In order, on each tick | No payment |
|---|---|---|---|
| Signed beforehand, no work; sent in order, 60 bursts | 33, 62 | **15**, 32 | |
| shuffled | 34, 48 | **16**, 22 | |
| reversed | 32, 42 | **16**, 24 | |
| Calls of 100 ms, 10 bursts: x402, Python | 198, 256 | **166**, 212 | 129, 143 |
| x402, TypeScript | 125, 130 | 126, 137 | 107, 111 |
| ours, Python | 133, 161 | 134, 213 | 121, 129 |
| ours, Python async | 122, 200 | 121, 124 | 114, 123 |
| ours, TypeScript | 116, 122 | 116, 122 | 108, 115 |

We had guessed that sorting was most of what was left for every client. It is only for those whose calls bunch up. The other four send theirs far enough apart
that few are early, and gained nothing at the median. What is left of ours is some 0.7 ms for each step that changes instance.

`tests/interop/time_parallel.py` now times this, and [earlier-figures.md](../measurements/earlier-figures.md#the-gate) has three runs. Through the gate a payment
waits 1 to 4 ms at the till, and 8 to 12 under the stock Python client. The rest is on the agent's one thread, where a stock client makes two requests for each call.

## State: none on disk

We considered a file of totals. It needs locking, it can be stale, and recovery must work without it
anyway. So every start is a recovery, at one refused request for each provider. The cost is that a
budget ends with its process, which the guide says in bold.

We also considered letting a new wallet's first call go alone, to learn the total. The answer comes
only after the work, so that would double the time of every first burst. It proved needless: with the
old total at 700 and 20 guesses in steps of 250, all are served within the stock clients' one retry.

## Two holes in the first rules

Both were found by asking what a liar could do, and both are rows in `sdk/wallet-cases.txt`, which the
two languages share.

- **Anyone can claim success.** A server may name an honest provider as `payTo`, and say that it was
  paid without submitting anything. The wallet's total is then above the hub's, and every later call to
  the honest provider is early, for ever. Now an early refusal may *lower* the total. That needs no
  signature, since signing lower costs nothing.
- **Forgiving old spending can renew a budget.** After a restart, guesses below the old total cost
  nothing, so they are refunded to the budget. Were that done at each correction, a provider could show
  two agents on one account each other's vouchers without end. It is done once for each pair.

## Wrong guesses

- We first counted a stream's tokens exactly as the gate does. The gate's rule then changed, and ours
  would have called honest streams overcharged. Exactness bought nothing, as a cheat can send empty
  words. The wallet now uses an upper bound: each event, or each of its choices.
- We expected a lost request to leave `spent` at one price. Under a stock client it is two: the loss is
  not reported, so the next call signs past the gap, and waits 3 s. The hub charges one.
- We expected `spent` to be exact after a restart. Trying the guide gave 2,050 for 1,250 charged: the
  old total, 800, lay below the highest guess, so nothing proved it old. It errs on the safe side.

## Credit made early vouchers slow

An early voucher was retried after 2 ms for each step that it is ahead, reckoned in its own steps. But an
agent with credit signs steps as small as 1. In a throw-away script, with the predecessor 15 ms late,
a step of 250 took 31 ms (median of 9) and a step of 1 took 514 ms. The pause is now at most 40 ms plus
the time already waited, and the same step took 76 ms. Under a mixed load the change was lost in the noise.

## Errors are answers

The TypeScript `openai` client takes whatever its `fetch` throws for a network error, retries, and then
says "Connection error". So a spent budget becomes a 402 in OpenAI's shape, and mid-stream the wallet's
reason replaces the gate's `payment_declined`.

## Can the tests fail?

We broke the Python SDK in four ways: accept any signature, never lower a total, pay three units ahead,
and offer the `authorization` flow. The interop test meant for each one failed.

## The wrong instance answers 409, not 421

A TypeScript call through two gateways in round robin sometimes failed with `UND_ERR_REQ_CONTENT_LENGTH_MISMATCH`.
The Fetch standard tells a client to repeat a request by itself after status 421. We first guessed that Node had detached
the body's buffer by then, sent a `Blob` instead, and saw the tests pass. That was wrong, and they failed again.

A throw-away script with a bare server found the cause, in Node 20.20. Before it repeats the request, Node aborts the first
response. If that response's body is still on its way, the abort also cancels the repeat's upload, which then ends with no bytes.

| The 421's body arrives | Array | `Blob` | String |
|---|---|---|---|
| with its headers | 0 of 20 failed | 0 of 20 | 0 of 20 |
| 2 ms after them | 10 of 20 | 10 of 20 | 10 of 20 |

The tests failed rarely because the stock clients try three times. No kind of body avoids the fault, and any proxy may
split a response, so the gateway now answers 409, on which `fetch` takes no action. We did not take 404, which the gateway
also gives for a path that is not on offer. The new test delays the body, and uses no client that tries again. It failed before the change.
