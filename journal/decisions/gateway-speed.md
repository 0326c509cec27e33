# What a gateway spends on a call and on a token

A paid call cost a gateway 230 µs against a roofline of 49, and a token 21 to 36 µs. The floors were 2.5 times the calls and twice the tokens for a core's second.

**Both floors were missed.** A call now costs 1/1.7 of what it did, and a token 1/1.5. Where ports are not reused, as across a network, a call costs a quarter.

All figures are from four cores of a 2.1 GHz Xeon VM whose other 28 were building, at a load of 100 to 500. It ran the old gateway at 325 to 397 µs a call where a calm one gives 230, so trust ratios of runs in turn, and no wait. The VM has no hardware counters, and the program crashes under Valgrind. The new gateway was measured as its library under a `main` of ten lines, before the store's [parallel syncs](a-rounds-syncs-at-once.md) and the later work on signatures.

## Calls

One core, the embedded store, 256 callers, 2,000 payers, small POSTs, three seconds a run. These are µs of CPU for a call, in three turns:

| | Runs | Against `8765dfb2` |
|---|---|---|
| `8765dfb2` | 384, 378, 397 | |
| with `upstream_drains_bodies` | 287, 290, 289 | 1.34 |
| The code before this work, with that setting | 276, 289, 275 | 1.38 |
| Now, by default | 231, 234, 203 | 1.66, 1.62, 1.96 |
| 30,000 payers in turn, one run: `8765dfb2`, and now | 414, 205 | 2.0 |
| No reuse of ports, 64 callers for 22 s, one run | 1,172, 282 | 4.2 |
| One caller, one run | 2,000, 1,623 | 1.2 |

**The cures since `8765dfb2` did not make a call dearer.** Two earlier pairs of runs said so, by 6% and 27%, but the second was under the profiler, and the three turns above show nothing.

### Each change's own gain

A release took 5 to 12 minutes to build, so only three were measured. What is not a run of its own is the change's share of the profile.

| Change | Gain | How known |
|---|---|---|
| Connections to the API are reused | 25% | the first two rows above |
| The list of unsent answers is mapped: ten system calls fewer | 3.4% | profile, before and after |
| Signatures: batches of 32, strangers among them, tables replaced singly | none at 2,000 payers. At 30,000 the old gateway costs 7% more than at 2,000, and the new one no more | one run. It includes a faster verifier |
| No error is built for each call and thrown away | 1.3% | profile |
| Hex by slices, base64 by vectors, numbers without strings, borrowed headers | about 1.5% | profile |
| Futures are pinned where they are made, an order needs one task and not two, and three locks and allocations are gone | with the last two rows, 278 to 245 µs in one pair of runs, and 217 to 203 across two sittings | runs. `memmove` fell only from 6.7% to 6.2% |
| Commits at most every 8 ms on one core, not 4 | the store's threads fell from 32 to 47 µs a call, to 24 to 32 | runs in different sittings |
| A loop for each core | on two cores 242 to 204, 214 to 202, 220 to 198, and 217 to 195 µs: **10%** | four pairs of runs. One core has no loop |

### Where the time goes now

| Part | Share |
|---|---|
| The store's three threads and its compaction | 17% |
| The rules, with their shards and the log's encoding | 11% |
| Four reads and writes of sockets. On loopback they include the peer's receiving | 14% |
| Hyper, on both sides | about 11% |
| JSON, base64 and hex | 7% |
| Two signatures | 6% |
| The hub's link | 3% |
| Tasks, timers, channels, copies, allocations and the gateway's own steps | about 31% |

No function has more than 6%, which is `memmove` with a hundred callers. **What stands in the way is the last row.** A call waits five times, and in between some 250 others use the cache. Each of its steps then starts on cold memory: the allocator's time is one load from a free list. That is inferred from the profile, since misses could not be counted. The trial with one function and no limits took 70 µs on a calm machine, which would be about 115 here, so the floor needs nine tenths of the way to it.
The next step is to hold a call in one record that each stage changes in place, rather than in six futures that hand on values of 400 to 2,000 bytes. After that, the store: an SQL row for each answer, and a commit's fixed 450 µs.

**Tried, and no gain:** the program's text in huge pages, three turns each: 171, 171 and 181 µs without, and 171, 175 and 170 with.

## Reusing a connection after a body

An API that leaves a body unread may take it for the next request. Two things must hold: no unpaid request runs, and honest calls do not fail at such an API.

The first never rests on the API. A body that may hold a request gets `Connection: close`, as before. For the second the gateway must know the server.

| Option | Verdict |
|---|---|
| Always reuse, as nginx does | Every second call fails at Python's `http.server`, if a handler ignores its body. |
| Learn from real calls | The lesson costs a payer its call, and a payer chooses which handler is asked. |
| Send a blank line after the body, and watch for an error | The API sees no request. But HTTP forbids it, and from memory Go accepts it only after a POST, and h11 not at all. |
| A probe after each call | One more round trip for each. |
| **Three `OPTIONS` on one connection, each hiding a request that would close it** | Chosen. A sound server answers all three. It is asked only after 16 paid bodies, and then once a minute. |

The probe shows only that one path's body is discarded. So a connection is also kept only after a 2xx: a refusal is the likeliest to skip its body, and it is free. **What is left:** at a server that passes the probe and leaves a body unread after a success, a payer can pay to make the next request fail, which is not charged.

A second reader saw that reuse brought a race that POSTs had not had: Gunicorn closes an idle connection after 2 s, the pool kept it for 4, and a request that crosses the close may have run, so it cannot be repeated. Such a request now takes only a connection that answered within a second. A shorter limit for all would cost sparse model calls a TLS handshake each.

A connection that is not kept used to hold its port for a minute. To reset all of them would fill a small server's log, so only those beyond 100 a second are reset. A reset drops what the API has not yet received of a request that it has answered.

`test_smuggling.py` has a server that reads no body, and one that passes the probe and then reads none. Real servers other than hyper's, Node's and Python's were not tried.

## Tokens

One core, 100 tokens a second in each stream, a payment for each 100. µs a token, and any token's p99 in ms:

| Streams | `8765dfb2` | Now |
|---|---|---|
| 200 | 45.7; 7 | 29.8; 43 |
| 500 | 25.1, 25.3, 25.4, 22.3; 65, 54, 52, 66 | 17.4, 16.2, 15.1; 43, **91, 120** |
| 650 | 20.3, 17.3; 107, 144 | |
| 700 | | 15.3; 48 |
| 850 | | overloaded: 800 and 1,474 ms |

The load ran on three shared cores, and was itself late in the worst runs, by an unknown amount. So **60 ms at p99 was seen, and is not shown to hold.**

**The beat.** A core gives out 4,000 turns a second, and a stream rests until its next, for at most 40 ms. That is a leaky bucket, so it needs no measure of load, and idle streams count for nothing.

| How a stream rests | Verdict |
|---|---|
| Its wake-up waits in a queue | The earlier trial: 37 to 24 µs. Each token still wakes the thread, and money waits too. |
| Its socket leaves epoll, and is read directly | It needs a second way to read under hyper and TLS, and whoever else reads the stream must know. |
| **`SO_RCVLOWAT` is raised, and a timer lowers it** | Chosen. The kernel then reports what has come. Nothing else knows, and a close or 16 KiB wakes the reader at once. It costs two system calls a turn, or 3%. |

**We guessed that the beat alone would do. It gave 16%** at 500 streams, 25.1 to 21.1 µs, since a saturated gateway already gathered tokens. A fifth of what was left was the store: streams bring their commands singly, so it committed every millisecond. Pacing by the calls under way cut that to 8%, and the token to about 16 µs. A first token now waits for two commits of up to 8 ms each on one busy core: its median at 200 streams rose from 10 to 17 ms.

What is left of a token: sockets 27%, parsing its event 18%, payments and calls about 20%, hyper 11%, the store 8%. A beat of 50 ms would give perhaps 10%, and leave no room under 60.

## Loops

Each loop is a runtime with one worker. A runtime with none would make a system call for each task that the store's thread wakes. Signatures, turns, the beat and idle connections are kept for each loop, and a new connection goes to the loop with the fewest. The store, the hubs' links and the counts of places are still shared.

The costs: no loop takes over another's work, and each has two threads and four descriptors. With 32 loops two tests of memory peaked at 982 and 510 MB, where the old release had 936 and 425. **More than two cores were not measured,** nor PostgreSQL, the facilitator, large bodies or a million payers.

## Three tests that failed on the way

- **`test_answers_whose_payments_meet_the_cap_together_are_free`** saw 15,544 charged, and its store had the expected 20,004. It took two figures from two pages of metrics. It now reads one.
- **`test_a_stream_that_its_hubs_outage_stops...`** had its paused hub go on. The shell that had started the suite ended at that second, and the kernel continues the stopped members of an orphaned group.
- **`test_an_early_end_raises`** once had the Vercel AI SDK end quietly. We first blamed a late first event, but the error was the wallet's refusal of the request, probably for an earlier call's pledge. The guide says that this SDK tells only `onError` of a refusal. The test now accepts that, only at the ceiling, with a status and no text. A new test has a refusal in every way.
