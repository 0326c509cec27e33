# What the gate costs

The aim was 10 ms added at p99, and 1,000 streams of 100 tokens a second on one core. **One core now carries
1,000, but then passes on tokens a few at a time, 55 to 96 ms late at p99. Both aims together hold for 200
streams on one core, and for 1,000 on four.** `cargo run --release --example gate_load` measures it.

## The first design

These are single runs on a shared machine of 32 cores at a load of 60 to 130.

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
and so a wait of several tokens.

We guessed that an overloaded gate would batch by itself. It did not: seconds behind, it still wrote
194 bytes at a time, because hyper hands a body over one chunk per task switch. With 1,000 streams on one core:

| | µs a token | token's wait, p50 | p99 | memory |
|---|---|---|---|---|
| one write for each chunk | 16.5 | 3.3 s | 11.3 s | 377 MB |
| yield inside the response's body, then gather what has come | 18.6 | 4.0 s | 11.4 s | 412 MB |
| the same, in a task of the stream's own (kept until `2bf2202`) | 12.1 | 0.5 s | 2.4 s | 213 MB |

The second did nothing, probably because hyper polls a body again before any other task has run. The
next thing to try is to drive the upstream's connection from the stream's task, with no switch at all.

These figures are from before the gate kept its receipts in [the keeper's file](keeper.md).

## The second: one task for a stream, and turns

We hoped that a quiet machine would do much better. It did not: at 1,000 streams the first design was 1.5 s behind
at p99, and so were first tokens, which queued behind every stream at each of their five or six steps. A profile at
300 streams had 52% in the kernel and 36% in the server's own code, spread thinly over wakers and channels.

- **One task** now drives the API's connection, the meter and the agent's connection (`lines.rs`), where there
  were three. That took a small pool of our own. All that has come is one read and one write, with no waiting for more.
- **Streams under way take turns** (`turns.rs`), 16 at a time, behind payments and first tokens. So the busier the
  core, the longer a round and the more tokens to a write, and it never falls behind.
- Smaller, and not timed alone: one timer for each stream, no vectored writes, and `memchr`.

1,000 streams on one core of a quiet Zen 5. Waits are in ms, and include the tool's own 3 at p99 for a first token.

| | first token p99 | any token p50 | any token p99 | memory |
|---|---|---|---|---|
| First design, one run | 1,420 | 93 | 1,508 | 285 MB |
| Second, three runs | 19, 25, 17 | 16, 19, 13 | 97, 158, 62 | 163 to 182 MB |
| Second, one run while we traced it | 34 | 15 | 215 | 191 MB |
| and yielding the core after each turn | 30, 30 | 15, 21 | 124, 193 | |
| and also taking later payments on a beat of 20 ms | 14, 56, 21 | 14, 18, 17 | 73, 102, 126 | |
| both, 8 at a time, everything else on 7 cores, while profiled | 21 | 19 | 243 | |

That machine is too noisy to show a gain from either, so neither was kept. On a steadier Zen 3, one run a row:

| Streams | Cores | first token p50, p99 | a new payer's p99 | each later 100's first, p99 | any token p50, p99 | µs a token: own + kernel |
|---|---|---|---|---|---|---|
| 1,000, no gate | | 2.3, 3.8 | 12.5 | 1.6 | 0.4, 1.5 | |
| 200 | 1 | 3.7, 7.3 | 17 | 1.5 | 0.3, 1.4 | 9.6 + 17.7 |
| 400 | 1 | 4.0, 9.9 | 17 | 13 | 1.0, 13 | 9.4 + 16.7 |
| 1,000 | 1 | 6.7, 15.3 | 16 | 95 | 19, 96 | 6.0 + 7.5 |
| 1,000, again | 1 | 5.9, 12.5 | 34 | 55 | 16, 55 | 4.9 + 8.4 |
| 1,000 | 2 | 5.0, 13.3 | 34 | 16 | 5.6, 16 | 8.6 + 14.3 |
| 1,000 | 4 | 4.4, 8.3 | 28 | 2.8 | 0.5, 2.9 | 8.7 + 19.2 |

Each payer asked for two answers of 550 tokens, so the load is full for only the middle 5.5 s, and the µs are means over
the rise and fall too. A payer's very first token also waits for the ledger and a new connection, and misses the aim.

**Why not both aims on one core.** A token with a read and a write of its own costs 17 µs in this virtual machine's
kernel alone, and 1,000 streams leave 10 for everything. So tokens must share writes, and two tokens are 10 ms apart.
We could have let each hundredth token jump the queue and met the aim as worded. No reader would gain, so we did not.

**Wrong guesses,** each run twice at 1,000 streams on the Zen 3, against the 12.5 and 55 above:

- That payments on a beat would share enough commits and signatures to matter: 13.6 and 13.2, and 56 twice.
- That SQLite's checkpoints made the first token's tail. A trace did show its writer waiting on the disk for 2% of the
  time. But without them it was 17 and 18, and 61 and 52.

That trace also caught threads stopped for 7 and 11 ms while Linux doubled the table of descriptors. Servers and
nodes now grow it before they start a thread.
