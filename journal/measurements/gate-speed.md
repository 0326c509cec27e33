# What the gate costs

The aim was 10 ms added at p99, and 1,000 streams of 100 tokens a second on one core. **One core now carries
1,000, but then passes on tokens a few at a time: 36 to 38 ms late at p99 on a calm Zen 5, and 55 to 96 on a Zen 3. A relay that does nothing
but copy bytes [misses the aim too](#the-floor). One core stays within 10 ms up to somewhere between 200 and 400 streams, and four carry 1,000.**
`cargo run --release --example gate_load` measures it.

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

These figures are from before the gate kept its receipts in [the keeper's file](../decisions/keeper.md).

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

## The floor

We tried again on the Zen 5. A profile of the gate's core at 1,000 streams is flat, and no function has over 6%:

| Share of the core | |
|---|---|
| 41% | the kernel, for the runtime's thread: sockets, of which about 10 points are epoll looking at them |
| 44% | that thread's own code: hyper, Tokio, the allocator, JSON and signatures |
| 10% | keeping receipts in SQLite |
| 4% | syncing the book |

Before rebuilding anything, we measured the most that it could gain. **First, by leaving work out,** behind switches that were never
committed: no reading of JSON, no check of a voucher's signature before the hub's, a tenth of the syncs, and Tokio's single-threaded scheduler.
**Second, with no gate at all:** a throw-away relay in C on one core, which copies 200-byte tokens from 1,000 sockets to 1,000 others. It has no HTTP and no payments.

| 1,000 streams on one core, in ms | Cores stolen | Any token, p50 | p99 | First token, p99 |
|---|---|---|---|---|
| The gate | 0.0 | 9.8, 11.1 | 36, 38 | 11.1, 11.2 |
| The gate, while profiled | 1.3 | 24 | 300 | 67 |
| With all that work left out | 0.0 | 8.6, 10.8 | 27, 54 | 8.9, 9.1 |
| and 64 streams to a turn | 0.0 | 9.0 | 29 | 17 |
| Bare relay, epoll | 0.0 | 4.5 | 14 | |
| Bare relay, io_uring | 0.0 | 4.6 | 24 | |
| Bare relay, epoll | 0.6 | 8.2, 9.3, 12.0 | 37, 38, 45 | |
| Bare relay, io_uring | 0.6 | 8.6, 9.7, 11.1 | 29, 32, 38 | |
| Both, with loopback's receiving side steered to other cores, four runs | 2.5 | 11 to 14 | 34 to 42 | |

The bare relay fills its core, and is already behind. So on these virtual machines we see no design over the kernel's sockets that meets both aims,
and kept none of the changes. We had expected much of io_uring; it seems that the cost is in TCP, and not in entering the kernel. We had no real
network card to try.

How many one core does carry, in ms at p99. With no gate, 400 streams had 3.0 and 0.6.

| Streams | Cores | First token | A new payer's | Each later 100's first | Any token |
|---|---|---|---|---|---|
| 400, three runs | 1 | 6.0, 8.4, 9.5 | 14, 21, 18 | 6.3, 11.1, 14.3 | 6.4, 10.4, 14.0 |
| 500 | 1 | 8.2 | 16 | 12.4 | 12.2 |
| 1,000 | 2 | 8.9 | 21 | 18.5 | 18.4 |
| 300, three runs, on a core that other work could also use | 1 | 9.3, 20, 19 | 16, 13, 22 | 10.3, 10.9, 11.5 | 10.4, 11.3, 11.3 |
