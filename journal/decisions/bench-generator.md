# A load generator that is not the thing measured

**The problem.** One machine must offer 1,000,000 to 2,000,000 signed vouchers a second over
thousands of TLS connections, and check every answer, on the 8 cores that the hubs leave. That is
4 to 8 µs a voucher for everything, sockets included.

## Signing

| Option | Why not, or why |
|---|---|
| Sign properly, on the fly | The nonce's point alone is more than the whole budget |
| Sign ahead of time | 64 bytes a voucher: 19 GB for ten minutes at 500,000 a second, and minutes of waiting before each run |
| **Take the nonce from a pool** | One SHA-512 block and a multiplication: about 0.8 µs measured, cache misses included, and no memory |

The signatures are valid, and a verifier does the same work as for any other, as long as it keeps
no cache by `R` (it must never: that would flatter the benchmark and help nobody else). Two
signatures that share a nonce reveal the key, so the signer keys are throw-away, are not the owner
keys, and the code is private to `crates/bench`. The nonce is chosen by the voucher's contents, so a
replay is signed again instead of being stored. A forgery is a real signature by another key.

## Deposits that are known in advance

`funded = 0.9` needs each payer's spending before the first voucher. Every connection has draws of
its own, derived from the seed, so the traffic can be run dry and then run again; it does not depend
on the number of threads, nor later on the number of machines. Planning `steady.toml` at 1,000,000 a
second for 5 s took 0.26 s. Bursts, starts and stops are a change of clock, so the arrivals
themselves are one plain Poisson process.

## The timer

Tokio's timers round up to a millisecond, which is half of the 2 ms that a quiet hub is allowed. The
generator uses a `timerfd`, on a grid of 0.2 ms so that a busy thread sends in batches. At 5,000 a
second it handed vouchers to their connections 0.15 ms late at the median and 0.29 ms at p99. That
is part of every wait reported, and is itself reported.

## What it costs

Against a throw-away hub that signs receipts for whatever it is sent (no checks, no log; it was not
kept, so these figures cannot be rerun), with the traffic of `steady.toml`, 2,000 connections and 8 generator threads. Both ran on a machine that was
also compiling (load about 12 on 32 cores), so the waits are upper bounds, and include that hub's.

| Offered a second | Verified a second | Generator's cores | Its lateness, p50 / p99 ms | Wait, p50 / p99 ms |
|---|---|---|---|---|
| 5,000 | 4,948 | 0.6 | 0.15 / 0.29 | 1.5 / 2.3 |
| 250,000 | 249,887 | 6.5 | 0.19 / 5.6 | 1.5 / 31 |
| 500,000 | 499,539 | 7.9 | 0.75 / 3.2 | 6.6 / 17 |
| 1,000,000 | 1,001,669 | 8.0 | 1.4 / 5.9 | 15 / 36 |
| 1,000,000, again | 1,000,381 | 8.0 | 0.64 / 3.0 | 4.9 / 25 |
| 2,000,000 | 1,986,167 | 8.0 | 2.5 / 11 | 25 / 91 |

The wrong guess was that CPU would rise with the rate. It is nearly full at 250,000 a second,
because most writes then hold one voucher, and on loopback the sender also pays for delivery. Beyond
that, a round over the connections just takes longer and each write holds more. So a full generator
is not a saturated one: **read its lateness, not its CPU.** A wait includes a few of these rounds.

At 2,000,000 a second the generator's own work was about 1.5 µs of the 4 µs a voucher: 0.8 signing,
0.5 drawing and queueing, 0.2 checking. Reading a batch's pairs and keys ahead, so that their cache
misses overlap, went in between the last two rows; on that machine its gain could not be told from noise.

## Finding the limit

A full run of `steady.toml` takes 70 s, over half of it waiting for seals and claims. Seven of those
would be too slow to use, so the search probes with one epoch of load on a fresh fleet (about 20 s),
and only the answer is a full run. Ramping the rate within one run would be quicker still, but one
overloaded step would leave its backlog to the next, and deposits could not be planned.

## The ledger does not share the generator's cores

At first the ledger and the claiming providers were pinned beside the generator. On `headline.toml` the waits then
rose and fell with every block: the generator was itself 40 ms late at p99, and the hub was charged 113. With those
two free to run on any core, a hub's included, the next run had 9 and 45.
