# What the gate costs

The aim was 10 ms at p99, and 1,000 streams of 100 tokens a second on one core. **The second is
missed, and the first was seen only under light load.** `cargo run --release --example gate_load`
measures both. All figures are single runs on a shared machine of 32 cores at a load of 60 to 130,
where the gate's one core was not its own. Repeat them on a quiet machine before relying on them.

With 10 streams (190 answers, before the change below), in ms:

| | direct p50 | direct p99 | gate p50 | gate p99 |
|---|---|---|---|---|
| first token, with a receipt from three replicas | 1.8 | 3.6 | 4.4 | 10.3 |
| first token of each later unit | 0.09 | 0.22 | 0.27 | 4.5 |

A payer's very first request, which also looks up its signer, took 7.0 at the median and 24 at worst,
of 10. Later units cost little because a stream asks for money 20 tokens ahead.

A token costs 25 to 29 µs when each has a packet of its own. Two thirds of that is the kernel: a read
and a write, with the receiver's side of loopback. So 300 streams took 84 to 87% of the core, and had
a p99 of 32 to 350 ms there. Reaching 1,000 means under 10 µs, which needs several tokens to a write,
and so a wait of several tokens. Until then, plan on four cores or more for 1,000 streams (not measured).

We guessed that an overloaded gate would batch by itself. It did not: seconds behind, it still wrote
194 bytes at a time, because hyper hands a body over one chunk per task switch. With 1,000 streams on one core:

| | µs a token | token's wait, p50 | p99 | memory |
|---|---|---|---|---|
| one write for each chunk | 16.5 | 3.3 s | 11.3 s | 377 MB |
| yield inside the response's body, then gather what has come | 18.6 | 4.0 s | 11.4 s | 412 MB |
| the same, in a task of the stream's own (kept) | 12.1 | 0.5 s | 2.4 s | 213 MB |

The second did nothing, probably because hyper polls a body again before any other task has run. The
next thing to try is to drive the upstream's connection from the stream's task, with no switch at all.

These figures are from before the gate kept its receipts in [the keeper's file](keeper.md). That adds a commit on another thread, without a sync, to each payment, and has not been timed.
