# Roots are computed in idle time

## Problem

Most seconds of a busy hub had a p99 near 19 ms, and one in each epoch had 58 to 217. The sealer ran at a niceness of 10, but a core that runs
such a thread does not look idle, so waking threads were queued behind it and behind each other. Moving the sealer and the certifier to `SCHED_IDLE`
and back, within one run, gave 157, 43, 118 and 44 ms.

That needs root: an unprivileged process cannot take a thread out of `SCHED_IDLE`. And on a full machine such a thread gets 0.3% of a core, while a root must be in a block within 10 s.

## Options

| | Why not |
|---|---|
| A task that moves to another thread when it is late | The starved thread must first reach its next `await`, which can take seconds. Not built |
| The whole certifier on an idle thread | It takes locks that the deciding thread needs, and an offer that is given up begins again. Not built |
| Slices of a few milliseconds, each with a timeout | One provider's tree can take a hundred. Not built |
| **Repeatable jobs, which their owner repeats if they are late** | Kept |

Trees are copy-on-write, so a share of them can be sealed twice at once, and nobody waits for the loser. There are at least four shares. After 2 s, or a quarter of the epoch,
the sealer takes the unfinished ones from the back, while the idle threads go on from the front. So a root is about 2 s later than before at worst.
The certifier's sorting and the freeing of the old root also go to idle threads. Its encoding and sending stay at a low priority, in frames of 290 KB.
Seals of under 10,000 pairs, or over 4 million, do not use idle time.

## Measured

On a 32-core virtual EPYC without AVX-512, `hot-hub.toml` at `--scale 0.5`, for 20 s, without resident pairs or claims. **Each row is one run.**

| | p50 ms | p99 | Median second's p99 | Slowest root, s | Hubs' µs a receipt |
|---|---|---|---|---|---|
| `811610ec` | 33.1 | 174 | 86 | 9.6 | 16.1 |
| [Congestion by time](congestion-by-time.md), and the [trials of wake-ups](wake-ups.md) | 21.1 | 93 | 59 | 7.2 | 14.5 |
| Those, idle time, and entries 2 ms apart | 19.6 | 48 | 42 | 7.1 | 14.3 |
| The same with a beat of 0.5 ms and the old lending | 13.2 | 78 | 26 | 7.2 | 14.4 |

Idle time was switched together with the gap between entries, so it was not timed wholly alone. The last row shows that a bad second can remain, and we did not find its cause.
The idle threads ran on 0.27 cores, where the sealer had run on 0.23, and the sealer itself on under 0.01. The certifier still ran on 0.17.
On a machine that compilers kept full, the sealer took over about a fifth of the work, and the slowest root took 5.5 s.
