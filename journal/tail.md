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

**The disk was a wrong guess.** With checkpoints switched off, a million a second had p99 of 28 ms, against 34 with them.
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
went from 259 ms to 63, and p99 from 40 to 22. An [earlier trial](beats.md) had seen no difference, with 2,000 connections.

**2. All of the memory touched ahead.** The state machine still met 24 to 63 fresh huge pages in 4 s, at 4 to 9 ms each, and we
[did not know why](memory.md). The allocator deals in runs of 32 MiB; our 16 MiB block and its header fitted one to a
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

## What is left

A request and its answer cost a thread **13 µs in the kernel alone** on this machine, [with epoll or io_uring](trade-offs.md), and the sender as
much again. So `headline`'s 350,000 frames a second take 9 cores before any work is done, and `flat`'s 500,000 take 13. Our own
share of an intake thread's time is about a third, so no rewriting of it would halve the total. Fewer frames would, and a
connection that carries twelve vouchers a second cannot batch. A transport with one socket for all clients, such as QUIC, is untried.

When the host takes cores away, each hop between threads waits for it. With one core of 32 stolen, a batch's way through the log took
5.8 ms on average, where it takes 1.0 on a calm host. Reports now give that figure, as `stolen_cores`.
