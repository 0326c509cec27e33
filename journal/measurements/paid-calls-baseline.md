# Where a paid call's time goes, before the work on it

These are the first figures of [`workloads/shop.toml`](../../workloads/shop.md), for the release `8765dfb2` and for `3a61fbbf`, from which the work on paid calls began.

**They are not at full size, and the machine was crowded.** All ran on four cores of a Xeon VM with AVX-512, whose load average was 100 to 150, mostly from compilers. The gateway had one core, and the fleet, the API and the wallets shared the rest. Syncs shared a busy disk. So the waits are two or more times a quiet machine's, and CPU times about 1.3 times (nginx took 24 µs, and has taken 19). Compare the two programs, and each with nginx.

Each cell has three runs, made in turns on fresh seeds. Every run checked every call, and none had a violation. Payers follow Zipf's law at 0.8, and each had called once before.

## Calls

A body of 500 bytes, an answer of 300, and 2,000 payers. `--only alone,calls,full`, for 3, 5 and 5 s.

| Load | Program | Calls a second | Typical wait, ms | p99, ms | Gateway's µs a call | Its core is busy |
|---|---|---|---|---|---|---|
| One caller | `8765dfb2` | 91, 97, 105 | 9.1, 9.0, 8.0 | 51, 28, 26 | 2,660, 2,450, 2,390 | 24% |
| | `3a61fbbf` | 116, 122, 114 | 7.6, 6.9, 7.6 | 21, 21, 24 | 2,130, 1,970, 2,140 | 24% |
| | nginx | | 0.08 | 0.2 to 0.5 | 38 to 44 | |
| One caller, syncs 1 ms slower, 200 payers | `8765dfb2` | 51, 44, 43 | 19, 22, 23 | 35, 57, 44 | 2,680, 3,220, 3,120 | 14% |
| | `3a61fbbf` | 48, 45, 42 | 20, 22, 23 | 54, 40, 47 | 2,630, 2,960, 2,810 | 13% |
| 2,000 a second | `8765dfb2` | | 38, 19, 19 | 333, 88, 94 | 450, 461, 444 | 90% |
| | `3a61fbbf` | | 17, 13, 16 | 81, 64, 119 | 458, 444, 447 | 89% |
| | nginx | | 0.24 | 5 to 7 | 65 to 71 | |
| 256 callers | `8765dfb2` | 2,870, 2,720, 2,910 | 88, 94, 87 | 128, 132, 124 | **344, 361, 338** | 98% |
| | `3a61fbbf` | 2,510, 2,430, 2,710 | 101, 104, 93 | 158, 162, 153 | **394, 402, 364** | 98% |
| | nginx | | 6 to 7 | 14 to 19 | **24 to 26** | |
| 256 callers, PostgreSQL on one core | `8765dfb2` | 1,880, 1,970, 1,980 | 136, 126, 126 | 181, 218, 173 | 289, 282, 256, and 251, 244, 224 in the database | 54%, and 47% |
| | `3a61fbbf` | 1,830, 1,550, 1,560 | 132, 166, 163 | 210, 233, 229 | 283, 304, 283, and 247, 259, 248 | 48%, and 41% |

At full load `3a61fbbf` cost 8 to 15% more than the release in each turn. We did not look for the cause.

## Streams

70 a second, of 50 to 500 tokens at 100 a second, from 500 payers: about 190 at once.

| Program | First token, typical | p99 | Any token, typical | p99 | Gateway's µs a token |
|---|---|---|---|---|---|
| `8765dfb2` | 16, 17, 12 | 38, 148, 30 | 1.1, 1.3, 0.9 | 5, 12, 8 | 41, 39, 39 |
| `3a61fbbf` | 20, 10, 11 | 61, 29, 56 | 1.2, 0.6, 0.7 | 9, 8, 8 | 39, 35, 35 |
| nginx | 0.6 to 2.6 | 9 to 22 | | | 16 to 17 |

## Where the wait goes

In milliseconds, for `8765dfb2`, as the mean of its three runs. The way to the API has the checks, two of the store's commits and the hub. The way back has the third commit.

| Load | Typical: wallet | To the API | Back | Slowest 1%: wallet | To the API | Back |
|---|---|---|---|---|---|---|
| One caller | 0.2 | 6.8 | 1.9 | 0.2 | 39 | 4.8 |
| One caller, slower syncs | 0.2 | 16 | 4.8 | 0.2 | 30 | 22 |
| 2,000 a second | 0.5 | 19 | 5.4 | 2.6 | 136 | 50 |
| 256 callers | 0.1 | 72 | 18 | 0.1 | 100 | 35 |
| 256 callers, PostgreSQL | 0.1 | 87 | 43 | 0.1 | 133 | 62 |
| Streams' first token | 0.7 | 13 | 1.3 | 0.7 | 75 | 1.2 |

- **One caller waits.** The gateway computes for a quarter of the time, and writes 79 kB for the call. The rest is syncs in a row, pacing and the hub, which this benchmark does not tell apart.
- **Under load the file store's gateway computes.** Its core is full, so a wait is the queue: 256 callers at 2,800 a second is 91 ms.
- **On PostgreSQL both sides wait,** with half a core idle each. That fits commits that take turns with the gateway's work. We did not measure that further.
- **The slowest 1%** lose most of their time on the way to the API. With a core 90% busy, any stall of the crowded disk or cores leaves a queue. We cannot say from these runs how much of the tail is the machine's.

## The limit

| | Limit | How it is counted | `8765dfb2` |
|---|---|---|---|
| CPU for a call | 62 µs | nginx's measured 24 for the sockets. Two signatures in a batch (9), the JSON headers (9), and the rules, log and link (12) were timed earlier on a quiet machine, and are scaled by 24/19 | 5.6 times that |
| CPU for a token | 17 µs if each is written alone | nginx, measured. Only tokens that share a read and a write can cost less | 2.4 times |
| One caller's wait with syncs of 1 ms | 3.3 ms | Three syncs must follow each other: the attempt, the hub, and the receipt with the charge. The wallet's and nginx's 0.3 ms is added. The disk's own time is left out | 6.6 times |

The calls were driven by a form of the benchmark that named each call in a header, and the streams by the present one.

## After, on a quiet machine

`43c58834` took three turns with `8765dfb2` on a 32-core EPYC without AVX-512, which ran nothing else. Both got the same wallets and API, by `--program`, with `baseline=false`. The loads `full` and `streams` lasted 6 s. Every run checked every call, and none had a violation.

| Load | Figure | `8765dfb2` | `43c58834` | Ratio of medians | Floor |
|---|---|---|---|---|---|
| 256 callers, one core | Gateway's µs a call | 396, 401, 441 | 241, 197, 240 | 1.7 times the calls | 2.5: missed |
| | Wait, typical and p99, ms | 102/164, 104/154, 114/200 | 61/111, 50/98, 57/125 | | |
| About 500 streams, one core | µs a token | 19.8, 19.2, 19.9 | 17.5, 16.3, 17.8 | 1.1 times the tokens | 2: not shown |
| | p99 of any token, ms | 109, 329, 237 | 42, 42, 49 | | 60 |
| One caller, syncs 1 ms slower, 200 payers | Typical wait, ms | 13.8, 14.2, 14.3 | 10.4, 9.3, 9.3 | 0.66 | 0.6: missed |
| | Bytes written a call | 79,000 | 104,000 | | |
| 256 callers, PostgreSQL on one core | Calls a second | 2,474, 2,840, 2,604 | 2,355, 2,397, 2,587 | **0.92** | |
| | The database's µs a call | 185, 158, 170 | 233, 229, 206 | **1.34** | 0.5: missed |
| | Its bytes written a call | 17,000 | 23,700 | | |
| | Gateway's µs a call | 261, 226, 255 | 217, 207, 200 | 0.81 | |
| 1,024 callers, 16 cores, 8,000 payers | Calls a second | 13,493, 13,670, 13,302 | 28,492, 27,760, 29,154 | 2.1 | 60,000: missed |
| | p99, ms | 203, 198, 152 | 61, 64, 61 | | 30 |
| | Gateway's µs a call; its busy cores | 921, 932, 869; 12 | 319, 317, 303; 9 | | |

- **PostgreSQL's cost rose by a third, and the cause is not known.** The baseline above shows no such rise at `3a61fbbf`, so it came later. The database writes 40% more for a call, which would fit smaller commits under the gateway's new pacing, or catching up's wider rows. Neither was tested.
- **The streams' ratio compares unlike things.** The old gateway was saturated and over the 60 ms, which makes its tokens cheaper. The highest rate within 60 ms was not searched for either.
- **On 16 cores the gateway waits.** Seven cores are idle with 1,024 callers in a closed loop. Whether the store's one log or the load is the limit was not measured.
