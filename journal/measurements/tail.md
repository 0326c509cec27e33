# Where the slowest 1% went

## Problem

`headline` met its rate with half of the hub's cores idle, and a p99 of 69 ms against an aim of 20. We suspected the
disk, since all three replicas share one and write checkpoints to it.

Figures are from a 32-core virtual Zen 5 unless a Zen 3 is named, each from one run, from an experimental build with timers in it. A *probe* is `headline`
without its resident pairs, for 6 to 11 s. **The host is shared, and its other tenants matter more than most of our
changes:** the same probe of the same build has given p99 of 12 and of 60 ms minutes apart, with the state machine's
time for a batch doubling in between. So each finding below rests on a cause that we could see, and not on the p99 alone.

## The profile

| A probe at 510,000 a second | Mean ms | p99 |
|---|---|---|
| Checking a batch | 0.1 | 0.6 |
| A sync of the log | 0.5 | 1.8 |
| An entry, from the leader's hands to its commit | 1.0 | 3.0 |
| **A batch, from cut to signed** | **2.4** | **7.0** |
| A frame, from the client and back | 5.2 | 15 |
| A voucher, from its planned time | | 28 |

**The disk was a wrong guess,** at least [here](../decisions/checkpoints.md#fresh-pages-again). With checkpoints switched off, a million a second had p99 of 28 ms, against 34 with them.
The hub's own pipeline was a quarter of the tail. The rest was sockets, on both sides.

| Share of the thread's time | Intake | Generator |
|---|---|---|
| Sending, which on loopback includes the receiver's half of TCP | 34% | 36% |
| Receiving | 10% | 11% |
| epoll, entering the kernel, and finding the descriptor | 6% | 5% |
| Checking vouchers' signatures | 15% | |
| SHA-256 | 1% | 3% |
| The rest: TLS, tasks and queues, none above 3% | 34% | 45% |

With 8,000 connections, 520,000 vouchers travel in 350,000 frames each way. Each frame finds its socket's memory cold, so
the profile is flat, and every line of it is a cache miss.

## What we tried

**1. Not BBR.** Some seconds had a p99 of 200 to 400 ms with nothing stalled. These machines default to BBR, which every ten
seconds cuts its window to four packets for 200 ms. Every socket now asks for CUBIC. Back to back, the longest wait
went from 259 ms to 63, and p99 from 40 to 22. An [earlier trial](../decisions/beats.md) had seen no difference, with 2,000 connections.

**2. All of the memory touched ahead.** The state machine still met 24 to 63 fresh huge pages in 4 s, at 4 to 9 ms each, and we
[did not know why](../decisions/memory.md). The allocator deals in runs of 32 MiB; our 16 MiB block and its header fitted one to a
run, so half of each run was never touched. With blocks of 31 MiB it met none, and stalls fell from about 80 a probe to 5.

**3. Checkers.** A connection stays on its thread, so the busiest provider's thread was the hub's limit. Now a thread hands a
large batch to an idle *checker*, and does the work itself if there is none. On `steady` at 1,200,000 a second, p99 was
2,980 ms without them and 50 with. Moving connections between threads would not have helped a single hot one.

**4. More threads for the generator.** A frame costs it as much as it costs the hub, and its 8 cores were 92 to 100% busy. A full
thread takes everything later, three times over: it sends late, writes late and reads late. Twelve threads on any core made
its lateness 1.3 ms for 3.4, but the hub's threads waited two to seven times as long for a core. So it keeps its eight, and has one
more on one core of each replica, which can only count against the hub. At a million a second that gave p99 of 15 ms, where eight
threads had given 28 to 35. On a Zen 3 the three guests did harm (39 ms against 29 on a probe), so they now take half a load each.

**5. Short turns.** With 4.5 of its 8 cores busy, a replica's Raft thread still spent up to a fifth of its time waiting for one, behind
threads in the middle of a round of sockets. Light threads now ask the kernel for short turns, which lets them interrupt.
Back to back, together with the next, p99 went from 26 ms to 13 on a probe, and stayed at 17 at a million a second.

**6. `send` for `writev`.** rustls always asks for the second, whose way through the file layer was 3% of a thread. Not timed alone.

**7. A core for each intake thread** (`8337ba7`, removed in `b88d554`). It looked like a gain, at 18 and 12 ms against 23 and 28, but those
runs had short turns as well. Alone it crowds everything else onto four cores:

| p99 ms, back to back | With | Without |
|---|---|---|
| Zen 3, `steady` at 550,000, with 11 and with 8 generator threads | 29; 26 | 23; 22 |
| Zen 3, a probe | 39 | 42 |
| Zen 3, `steady` at 700,000 | 28 | 30 |
| Zen 3 with 2 to 6 cores stolen: `steady` at 600,000; a probe | 141; 77 | 81; 56 |
| Zen 5 with 0.5 and 1.4 stolen, `steady` at a million | 43 | 76 |

**8. Half the beat, and only larger batches lent.** On the Zen 3 at 550,000, p99 was 29 ms; 21 with a beat of 0.5 ms; and 21 with
batches lent from 64 and not from 24, since a loan may wait a beat to come back. We kept both. The shorter beat costs CPU when there
is plenty: batches are smaller, and each is signed. Five or six intake threads did no better than four, and three did worse.

**9. Holding frames back sooner** (`link::pace`). An allowance of 8 ms or none, for 25, cut packets by a third or more, and on loopback
the waits did not fall: 37 against 35 ms at a million a second, and 30 against 22 on a probe. On separate machines, 12 took p99 from
129 and 151 to 73. A real network matters more, so it is 12.

## A second look, on the slower machine

All of the above was profiled on the Zen 5, where a signature is nearly free. We had **assumed that the Zen 3 had the same profile, and it did not.** At 550,000 a second on `steady`:

| Cores | For |
|---|---|
| 7.0 | Checking vouchers' signatures |
| 5.6 | The rest of intake |
| 7.8 | The generator |
| 2.9 | Raft, the log and the escrow |

Each figure below is one probe of 7 to 20 s. Those in one paragraph or table are from one sitting.

**10. [Faster signatures](../decisions/signature-verifier.md#a-third-of-it-was-the-stack)** on AVX2, by a third.

**11. Frames spaced, not counted.** Attempt 9 let a link have so many frames on their way, and made the next wait for an answer. So its frames left in a bunch,
and whatever came after them waited a whole round trip *before* its own: a frame's p99 was 17 ms, and a voucher's 28. That was also most of why the median had got worse (8.0 ms with the
old allowance, 10.6 with the new). Now a link leaves a gap between frames, of its average lateness less 3 ms, and a timer ends it. `80a62b0` has the old rule.

| Zen 3, `steady` at 550,000 | p50 ms | p99 |
|---|---|---|
| Before 10 and 11, in the sitting before | 10.6 | 28.0 |
| No gap | 4.8 | 13.8 |
| Half the lateness | 4.8 | 12.5 |
| All of it, less 1 ms, in five variants | 4.7 to 7.1 | 10.5 to 18.7 |

So on loopback the old rule did harm, and the new one does little either way. It stays for networks that run out of packets. We guessed that a steeper gap, three times the lateness
up to 7 or 8 ms, would relieve a full generator. On the Zen 5 it did a little for `headline` (18.6 and 21.9 ms against 22.3 and 25.2), and hurt `steady` at 1,250,000 (32 and 44 against 25 and 25).

**A wrong guess: that spacing would do on such a network.** A link that counts its frames stops when answers stop. One that spaces them goes on sending into a full network.
On separate machines, with the one slow machine as leader, `headline` collapsed in three runs of three: 443,000 to 464,000 a second, 1.6 to 2.1 million shed, and about 3,700
retransmissions a second from the leader. Without its resident pairs, for 20 s, one run each:

| The slow machine leads | Unserved | p50 ms | p99 | The leader's retransmissions a second |
|---|---|---|---|---|
| `80a62b0`: frames counted, and the [narrow windows](../decisions/after-a-failover.md) | 6,661 | 122 | 8,073 | 284 |
| `09a2b3e`: frames counted | **0** | 86 | 213 | 110 |
| `6658775`: spaced | 728,806 | 1,407 | endless | 3,857 |
| The same, with another leader | 26,022 | 532 | 4,678 | 5,309 |
| Spaced, but a small frame waits for all answers once they are 40 ms late | 1,316 | 208 | 747 | 2,125 |

We kept the last, at 20 ms (`e8374b9`), which is nearer the old rule. **That figure was not tried on the slow machine,** which a fault test had destroyed by then.

**12. The generator's guests may roam.** Pinned to one of a replica's cores, a guest shared it with whatever woke there, and a sixth of the traffic set everyone's p99.
On the Zen 5, `headline` gave 21.8 ms so; 15.3 with the ledger at a low priority; 11.4 with the guests free among their replica's cores as well; and 11.0 with no guests.
When the host was slower, guests won: 18.7 and 19.1 against 22.3 and 25.2. On the Zen 3 they lost on `steady` (11.5 against 10.5). So they come only with a heavy load.
Six guests did no better than three, on `flat` or at 1,500,000.

**13. No timer for a busy generator.** Setting one leaves the virtual machine, and was 3% of its time. It now uses 9.0 and 8.8 cores where it used 9.7 and 9.3; the waits cannot be told apart.

**14. Lending from 128, and more threads again.** With cheaper signatures, 750,000 a second on the Zen 3 gave 22.1 ms when lending from 64, 17.8 from 128, and 16.7 with five intake threads.
At 850,000 five and six threads were no better than four (35, 45 and 38 against 39 and 31), nor on the Zen 5. So it is 128, and four.

**Not tried: giving buffers back.** A connection's own buffers are cold, so we meant to take fresh ones for each frame. The profile said that fresh ones are cold too: 2.9% of the
generator was the allocator missing the cache on its free lists.

## Good seconds and bad

With nothing stolen, `headline`'s p99 on the Zen 5 is 5 ms in one second and 35 in the next. We suspected checkpoints, seals and claims, and cut a profile into half seconds to see which.
None of them lines up. What does is the cost of *signing a voucher* in the generator, which is the same arithmetic all the time: 0.32 of a core in the good ones, and 0.55 in the bad. The processor
itself is up to 1.7 times slower at times, presumably when the host runs something on each core's other half. In the good half seconds the generator uses 6 to 7 of its 8 cores, and a frame takes 3 ms. In the bad ones it
is full, and a frame takes 9. `stolen_cores` does not show this.

On the Zen 3 there was a pattern as well: 20 ms and 60 in alternate seconds, in step with the ledger's blocks, and mostly as the generator's lateness. We had put the ledger at a low priority, and then
the claimants, **and expected that to be enough.** But a core that runs a low-priority thread does not look idle, so during each burst our own threads probably woke on top of each other.

**15. Only the leftovers.** In one run of ten minutes we moved the ledger and the claimants to `SCHED_IDLE` and back, each minute:

| p99 of a second, ms | The median second of each minute | The worst |
|---|---|---|
| A low priority | 32; 25; 23; 26; 28 | 62; 72; 67; 62; 70 |
| Only idle time | 21; 19; 16; 19; 14 | 39; 42; 42; 34; 36 |

That is a fault of measuring everything on one machine, and **no gain for a real hub.** It is kept for replicas of 8 cores or more, which always leave something. The hub's own sealer stays at a
low priority, since a root must go out however busy the hub is. The three whole runs since had 74, 78 and 220 ms, all while the host took cores. In the calmest, the alternation was gone and the generator was 3 ms late, for 11.

## A third look, second by second

Two runs of one build differ more than most changes do, so we stopped comparing runs. An experimental build now changes a setting **every two seconds within one run,** and each second is
filed under its setting, and under whether the host stole any cores in it. Reports now give that for each second.

It showed first how much is the host's. It takes cores in spells of about three seconds, so a run's average says little. In one run of `all-leaves` on the Zen 5, seconds with under 0.3 of a core stolen had a p99
of 20.6 ms in the median, and those with 1.5 or more had 43.

**16. Keeping idle cores awake,** with a spinning thread on each at the lowest priority, in case the host is slow to wake them. Cores were stolen all the same, and the calm seconds were no better.

**17. A gap before there is a queue.** With nearly a voucher to a frame, both sides ran at 90% and more. A link spaced its frames by its lateness less 3 ms, and never once all was answered.
So the gap that would relieve them came only *with* a queue as long as itself, and every voucher waited for both. Now a second gap is three times the standing lateness beyond 1 ms, up to 8 ms,
and holds even when nothing is on its way. Attempt 11 had tried the steepness without that, and by comparing runs.

| p50; p99 ms, in the median calm second | Before | With it |
|---|---|---|
| Zen 3, `all-leaves` between seals | 8.2; 17.7 | 6.8; 14.0 |
| Zen 3, `steady` at 750,000 | 8.9; 19.6 | 7.0; 15.7 |
| Zen 3, `headline` (four settings without it) | 8.1 to 11.4; 25.3 to 29.2 | 7.7; 24.6 |
| Zen 5, `all-leaves`, with four times the lateness beyond 1.5 ms | 7.2; 20.6 | 7.6; 19.5 |

A factor of 1 gave 16.6 in the first row, and starting from 2 ms gave 15.7.
The price is that a caller who waits for each answer may wait out a gap as well, of at most 8 ms. We looked for that, and for harm on a poor network, on separate machines, with `e5eb215` and `461bc6a` taking turns:

| | Before | With it |
|---|---|---|
| `headline` without its resident pairs, p99 ms, nine runs of 15 to 20 s each | 108, 119, 139, 181, 190, 190, 196, 279, 346 | 130, 174, 183, 184, 206, 239, 240, 260, 264 |
| `steady`, p99 ms, one run | 48 | 36 |
| Beside it, receipts a second for eight callers who wait for each | 420 | 505 |

None was unserved. The first row cannot tell them apart. A round trip there is longer than the gap, so the last does not show the worst case, which is a near hub that is a few milliseconds late.

**18. Lending every batch** of 16 or 48 and more, on `headline` with the AVX2 verifier. It moved 1.5 cores from the intake threads to the checkers, and the waits stayed: the generator was full.

**19. [Checkpoints kept out of the page cache](../decisions/checkpoints.md#fresh-pages-again).**

**20. [A longer gap, and a quicker resend](full-network.md).** **21. [Three ways round a disk that is slow at times](cold-disk.md).**

**The other rows.** [`all-leaves`](../decisions/large-seal.md), [`overload`](../decisions/fairness.md#the-profile) and [`failover`](../decisions/after-a-failover.md#when-all-clients-are-cut-off) have their own profiles. This is `flat`'s, on a calm Zen 3, at a p99 of 115 ms:

| | Cores in use | In the kernel | Its dearest function |
|---|---|---|---|
| The generator, with 11 threads | **10.7** | 49% | 4.8%, waking the other side |
| Intake, with 12 | 10.4 | 51% | 7.6%, multiplying in the field |

The generator sent 25 ms late at p99, and a frame took 45 to 71 ms there and back, of which the check and the log were 13 to 20. A connection carries 31 vouchers a second, so no frame can wait for company, and the generator's cores are full
at any pace. We tried io_uring, no guests, three, six, and six with a full load each: the last four gave 107, 68, 67 and 63 ms on the calm Zen 5. With 15 of its cores stolen, one run fell behind altogether, at 393,000 a second.

## What is left

A request and its answer cost a thread **13 µs in the kernel alone** on this machine, [with epoll or io_uring](../decisions/trade-offs.md), and the sender as
much again. So `headline`'s 350,000 frames a second take 9 cores before any work is done, and `flat`'s 500,000 take 13. Our own
share of an intake thread's time is about a third, so no rewriting of it would halve the total. Fewer frames would, and a
connection that carries twelve vouchers a second cannot batch. A transport with one socket for all clients, such as QUIC, is untried.

When the host takes cores away, each hop between threads waits for it. With one core of 32 stolen, a batch's way through the log took
5.8 ms on average, where it takes 1.0 on a calm host. Reports now give that figure, as `stolen_cores`.
