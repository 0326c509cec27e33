# Where the slowest 1% went

## Problem

`headline` met its rate with half of the hub's cores idle, and a p99 of 69 ms against an aim of 20. We suspected the
disk, since all three replicas share one and write checkpoints to it.

All figures are from a 32-core virtual Zen 5, from an experimental build with timers in it. A *probe* is `headline`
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
its lateness 1.3 ms for 8, but tripled the time that the hub's threads waited for a core. So it keeps its eight, and has one
more on one core of each replica. That can only count against the hub. Fourteen were no better than eleven.

**5. Seats.** With 4.5 of its 8 cores busy, a replica's Raft thread still spent up to a fifth of its time waiting for one, behind
threads in the middle of a round of sockets. Light threads now ask for short turns, which lets them interrupt, and with `own_cores`
each intake thread has a core to itself. Taking turns, p99 was 23 and 28 ms without, and 18 and 12 with. A fixed core for *every*
thread, and so no checkers, gave 20 and 47.

**6. `send` for `writev`.** rustls always asks for the second, whose way through the file layer was 3% of a thread. Not timed alone.

**7. Holding frames back sooner** (`link::pace`, an allowance of 8 ms or none, for 25). It cut packets by a third, and the waits
did not fall: 37 against 35 ms at a million a second, and 30 against 22 on a probe. Not kept.

