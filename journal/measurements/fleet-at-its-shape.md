# The fleet at its true shape, on separate machines

## The questions

On one 32-core machine, `market.toml` holds at scale 1.3 and fails at 1.4. Relays and senders then take 15 cores and the hub 9, so that run cannot say what the hub itself can carry.
The earlier run of 40 hubs had no relays, validators or watchers.

1. Does one hub carry `market.toml` at scale 4, and lose its leader within 2 s, once relays and senders have cores of their own?
2. Do the shared tiers let hubs add up? `fleet-5.toml` has five uneven hubs, 5.1 million vouchers a second, and 40,000 watchers.

A machine of this kind passes about 50,000 packets a second each way, and 2 million vouchers a second took 24 relays and 24 generators before. So the first question takes 59 machines.

The first runs left a third question. One replica's network cannot carry the hot hub of `fleet-5.toml`. Do the shared tiers carry its total, if that is spread over ten even hubs?

## The machines

They were virtual AMD EPYCs with AVX-512. Replicas had 8 cores, and relays and the ledger 4. Generators and validators had 4 in runs 1 to 5, and 8 afterwards. Runs 1 to 3, 4 and 5, and 6 to 11 were on three different sets of machines.
All traffic passes through a tunnel that takes over a core of a busy machine. With nothing else running, two replicas' machines sent 290 and 500 MB a second, and 140 to 350 to one peer. At a million vouchers a second, TCP's round trip between replicas was 10 to 50 ms.

## One hub

These are all the runs of `market.toml`. A leader was killed for 10 s in each but the third. At scale 2, a relay was also killed for 5 s. Receipted equalled paid in all, and the only violations were of limits on time.

| Run | Build | Scale | Seed | Receipts/s | Unserved | p50, p99 and the median second's p99, ms | Hub µs | |
|---|---|---|---|---|---|---|---|---|
| 1 | `ae9c1c57` | 4 | 730114 | **291,000** | 91 million | Endless | 20.7 | It began at a million, and fell |
| 2 | The same | 2 | 730115 | **714,000** | 18 million | 951, endless | 8.5 | A replica used two of its eight cores |
| 3 | With 12 intake threads for 4, and 4 relay threads for 2 | 2, for 25 s | 730116 | 1,013,000 | 135,854 | 50, 3,402, 590 | 7.4 | |
| 4 | `ae9c1c57` with the new spare window | 2 | 730117 | 1,021,000 | 0 | 46, 560, 126 | 8.2 | The leader's death cost 1.2 s, and the relay's 0.6 |
| 6 | `ba6a7a8d` | 2 | 730119 | 1,018,000 | 113,645 | 56, 3,496, 247 | 5.8 | A follower received 96 MB a second, and was 20 s out of service when the leader died |
| 7 | The same | 4 | 730118 | **1,244,000** | 45 million | 4,045, endless | 5.6 | 1.7 to 2.0 million in each of its first six seconds |
| 10 | The same | 2 | 730120 | 985,000 | 2,684,356 | 84, endless, 336 | 6.6 | Half the rate for ten seconds, until the leader handed over for lack of CPU |
| 11 | The same | 2 | 730121 | 1,011,000 | 0 | 55, 1,913, 136 | 7.2 | The leader's death cost 2.1 s. Waits reached 4.5 s once it and the relay were back |

**So the answer to the first question is no,** on these machines. A million a second is at the edge of their network, and held in two runs of four.
Run 4 was the best, and came before the changes that save CPU. We did not take turns on one set of machines, so we cannot rule out that those cost something here.

### The spare window

**We first guessed that run 2 was limited by bandwidth.** But two replicas served 550,000 a second and three served 820,000, which is a limit for each replica.
A new hub has no established providers, so all vouchers are spare, and only 2,048 of those could be on their way from each thread. At 50 ms a commit, that is 41,000 a second. The queue that followed counted as an overload, so nobody could earn a rate either.
One machine had hidden this with its quicker commits. Run 3 tripled the number of windows on the same machines, and confirmed it.

| Option | |
|---|---|
| A larger fixed window | It moves the limit to another delay, and lengthens every wait in a flood at a slow hub |
| The rate times the latest delay, plus 25 ms | The window's own queue would count as delay, so it would grow to the limit of 500 ms |
| The same with the lowest delay ever seen | That is the idle hub's, and a loaded network's is several times as long |
| **The same with the delay that was measured at the old window, or any lower one since** | Kept. A flood adds at most 25 ms to what it added before. If the path gets slower, the window shrinks to the old one and measures again |

Only the last was built. It grows by 25 ms of traffic in each half second, so a very large provider on one relay link takes seconds to reach its rate.

### The collapse

In run 1, one replica accepted 195,000 connections from providers who were looking for a way round their relays. [That is cured](../decisions/working-off-a-backlog.md): in run 6 none accepted 300.
Run 7 has both changes, and serves four times as much in the same overload. They were not measured apart there.

## Fleets

Each had 40,000 watchers, and a leader was killed for 15 s. Receipted equalled paid.

| Run | Workload | Seed | Relays, validators | Receipts/s | Unserved | p50, p99, ms | Slowest root | Watchers' lag | The leader's death | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 5 | `fleet-5` at 0.5, on run 4's build | 840221 | 24, 4 | 2,547,000 | **207,328** | 64, 986 | **13.5 s** | 16 s | 3.7 s | **One:** the backlog |
| 8 | `fleet-5` at 0.4, `ba6a7a8d` | 840222 | 24, 4 | 2,040,000 | 0 | 27, 109 | 5.8 s | 15 s | 1.0 s | None |
| 9 | Ten hubs of `fleet-20` at 0.5, `ba6a7a8d` | 950331 | 48, 8 | 5,099,000 | 0 | 31, 119 | 6.5 s | 30 s | 1.0 s | None |

In run 5 the generators were 109 ms late at p99, and validators of four cores needed 9 s for five roots that came together. One follower of the hot hub never caught up. For run 8 we doubled those machines' cores, lowered the scale, and kept the hot hub off the machine that had fallen behind in run 6.

**The hot hub had waits of 9 to 14 s that ended with each of its first roots.** That fits the default cap, which starts at 1,000.00 at a new hub, and which its largest providers earn in less than an epoch. We did not confirm it with a larger cap.
If so, `fleet-5.toml` would shed at its full rate on any machines, unless those providers set a cap.

The answer to the second question is that `fleet-5.toml` cannot run at its full rate here, so `fleet-20.toml` was not tried. The answer to the third is yes: ten hubs each served their 510,000 a second.
The ledger's load did not grow with the hubs. Each replica took half a core and 21,000 packets a second for the watchers, and dropped about 400 of those.
