# A benchmark whose providers are really separate

## The problem

The first benchmark put five providers on each of 8,000 connections, let all of them share one view of which replicas were alive, and sent
`price: None` straight into the link. Real providers share nothing, and they call `Provider::accept` with a price. Earlier measurements with one
connection for each provider showed a collapse that none of our workloads could show. So the benchmark had to play 40,000 separate senders, on
one machine with a limit of 20,000 descriptors a process, and on many.

## One kind of generator

A generator used to be threads of `meterline bench`, or a `bench-part` process that played a share of *one hub's* connections. A sender now has
one socket for all hubs, so a share must be a set of senders. We considered three designs, and built only the last.

| Design | For | Against |
|---|---|---|
| `bench` runs the `bench-part` commands, which meet by the clock and by files | No new protocol | The start must be guessed in advance. Top-ups and a warm-up that begins with an epoch need news during the run |
| Threads for small runs, and processes for large ones | Small runs plan only once | The tests would exercise one path, and the published figures the other |
| **Always child processes, with the news on a pipe** | One path. A test with 26 senders runs what a run with 40,000 does | Every child plans the whole workload again |

Planning `market.toml` took 0.5 s, so the last cost is small. Both commands call `Load::prepare` and merge `Harvest`s. They differ only in where the
news comes from and where the harvest goes.

Every generator must agree on who plays which sender, and on which senders are split at 100,000 vouchers a second. Both follow from the senders' rates over all
hubs, so planning has a first pass that computes only those. Its sums are made in a fixed order, because floating-point addition in parallel would differ between machines.

A generator's senders start on as few relays as possible. We first asked the library for a shared seed for its rendezvous hashing. That was wrong in two ways: two of four
generators would usually have picked the same relay, and a dead relay's 10,000 senders would all have moved to one neighbour. Only the first choice is shared now.

## Checking priced answers

The checker relied on a pair's answers arriving in the order in which they were decided. `Provider::accept` holds an early voucher and passes on its refusal later, perhaps after
newer receipts. Comparing every refusal with the total at the time of sending would have been simple, but weaker than before. So only a voucher that was signed ahead of
its pair's receipts gets that older bound, since no other can be early.

After a refusal, a payer goes on from its receipted total. Taken literally, each voucher that was already signed would then fail and make the payer start again, which would break the new chain in turn.
So a failure restarts a pair only if its voucher was signed after the last restart.

A `Provider` hid bad receipts: its link just changed replica. It now counts them, so that a priced run reports them as an unpriced one does.

Our first count of sockets was too high by one for each thread, because every Tokio runtime holds a Unix socket for signals. We now ask the kernel for each socket's protocol.

## What the priced path showed at once

When a payer runs out of deposit, each voucher that it had signed behind the refused one comes back as `Early`. The library held each for 3 s, and resent it all that time.
It now passes the refusal on at once if it has just seen the predecessor refused.

One payer at 60,000 vouchers a second ran out after a fifth of an 11 s run, beside a crowd of 5,000 a second. The two builds ran side by side, once, on a machine with a load average
of about 200, so only the ratios mean anything. The first was an experimental build.

| | The crowd's receipts a second | Its p50, ms | Its p99, ms | The generator's cores |
|---|---|---|---|---|
| Every early voucher is held | 3,448 | 1,893 | 6,767 | 0.94 |
| Not behind a refused one | 5,050 | 107 | 300 | 0.62 |

## The generator's cost

A profile of `market.toml` at 0.3 of its rate, on the same busy machine, is flat. The kernel has 36%, and no function of ours has 4%. Signing and checking are a few percent each. The rest is spread over the
first touch of each layer of a sender (provider, way, link, channel, TLS), which we read as cache misses: 40,000 senders do not fit in any cache, and most frames hold one voucher.

We made three small changes: attempt ids are drawn 64 at a time (the generator of random numbers had about 1.5%), a call's future no longer has room for a ledger lookup, and a batch reads its providers ahead.
Side by side at a fifth of the rate, the generators used 2.52 cores before and 2.45 after. That is 3%, which one run on a busy machine cannot tell from noise. **So the generator is
not materially cheaper.** It uses more than the hub's three replicas (1.8 cores) or the relays (1.7). What is left to try is fewer tasks for each sender: a voucher through a relay wakes a link, a multiplexer and a caller.

## A failure that is still open

One run of `market-failover.toml` at a tenth of its rate (seed 2692095500) broke the promise of 10 s. Killing a relay cost 16.9 s, and 13,938 vouchers waited over 10 s. None was unserved, and all was paid.
The machine had a load average of 150, and the generator itself ran up to 2 s late. There were 12,738 reconnections in the whole run, for some 11,400 senders that had to move, so handshakes were not being repeated.
All those senders are in one generator, whose four threads then make every handshake. That may be the cause, but we have not shown it.

To look for the cause, we killed a relay in a 20 s run with the same seed and rate, at a load average of about 60. It cost 0.3 s, and no wait was over 1.3 s. That fits a starved machine,
but it does not clear the first run, in which the kill also came after two faults on the leader.
