# A congested hub was slower than an uncongested one

**The problem.** After a power cut, a hub that can decide 1.4 million vouchers a second worked off its backlog at 610,000 to 830,000, while 515,000 kept coming.
On separate machines, a hub with 24 relays and twice its limit of load fell from a million a second to between 150,000 and 400,000.

Each figure is of one run, on 32 cores of an AMD EPYC without AVX-512, of which at most 0.3 were stolen on average. We sampled every thread's CPU and each replica's metrics four times a second. Receipted equalled paid in every run.

**The violation that nobody had recorded** in `recovery.toml` was very likely `failover_takes_ten_seconds`. Its seed, 4169028092, again gave two violations at `ae9c1c57`: that one and `backlogs_are_worked_off`. No answer was wrong.

## The causes

| What we saw at `ae9c1c57` | The cause | The change |
|---|---|---|
| The kernel had 35 to 44% of the intake's and the senders' time, although every sender had a backlog | A link paces its frames by its latency above the lowest that it has seen. On a new connection that lowest was seconds, so each new voucher left in its own packet | The base is at most 500 ms |
| A replica answered about 220,000 a second with a backlog, and 277,000 without | A light sender's turn was one voucher, with a proof and a packet of its own | A turn is up to a second of its rate, as far as a round takes under 100 ms. [A flat eight](backlog-after-a-blackout.md#what-else-was-tried) had let names with tiny rates delay others, and those now gain nothing |
| 216,000 vouchers were shed while the backlog shrank | A held payer's rate was judged only by what waited in the link, and its backlog was at the hub. The 10 s without shedding also began when a starting replica accepted the link | What is at the hub counts, and an outage lasts until the first answer |
| A replica sent 2,600 clients away 0.7 s before it served | It kept them for only 0.5 s once the other two served | 2.5 s. A third of the clients can thus wait 2 s longer behind a very slow replay |
| Up to 3,000 handshakes a second followed, for five seconds | Some were those clients' returns. We attribute the rest to searches for a replica with room: at a hub that just keeps up, each backlog grows and shrinks by turns, and each new search began with no backoff | The backoff belongs to the connection |
| On separate machines, one replica accepted 195,000 handshakes, and a relay 1,830 | Every provider behind a slow relay visited every replica, although the hub was the slow part | The relay asks the hub whether it has a queue, and the provider asks the relay on a new channel |

The last change was tested against a scripted relay and in the simulation, and [then on separate machines](../measurements/fleet-at-its-shape.md#the-collapse). We rejected a rule that lets only busy providers search, since a small fleet's light ones would then never leave a starved relay.

The same causes may explain [the outage of 30 s after a follower's death](idle-pairs.md#measured): two congested replicas answered 450,000 a second here, which is less than the load. We did not reproduce that run.

## Measured

"After" is `82d0ea5b` with these changes, so it also has a faster restore, a wider spare window and other work. Times count from the power's return.

| | Build | A majority serves | Receipts/s in the next four whole seconds | Prompt again | Unserved | Violations |
|---|---|---|---|---|---|---|
| `recovery`, seed 4169028092 | Before | 6.8 s | 643,000 | 20.4 s | 215,990 | 2 |
| | After | 5.6 s | 998,000 | 12.8 s | 0 | 0 |
| `recovery`, seed 3222852227, with 3 to 4 cores stolen in the first four seconds of service | `441fd7cd`, which is later | 6.1 s | 676,000 | **24.7 s** | **144,203** | 2 |
| `backlog`, seed 3987805421 | Before | 3.0 s | 836,000 | 14.8 s | 49,296 | 2 |
| | After | 2.8 s | 1,184,000 | 13.7 s | 2,392 | 2 |
| The same, cut to 28 s | After, without the longer turns | 3.1 s | 916,000 | 14.6 s | 4,854 | 2 |
| | After, and checkers do not interrupt other threads | 3.4 s | 1,161,000 | 13.5 s | 0 | 1 |

So the longer turns give the speed. **We had expected as much of the pace, and without them it gave little.**
The last row tested whether checkers take the intake's cores. The intake waited for a core just as long, so that was not kept.

`market-failover.toml` at `441fd7cd`, seed 704893261, had no violation. Its longest waits were 0.77 s for the kill, 0.94 for the pause, 1.46 for the relay and 0.22 for the cut. The relay's fault alone had cost 1.59 s at `ae9c1c57`.

## What is left

`backlog.toml` still breaks the rule. Half of all new vouchers were prompt 9 s after the power's return, but one replica needed four seconds more than another.
It had 201,000 a second of the load against 159,000, and began 1.4 s later. The slowest hundredth of the vouchers went at only 1.5 times their rate until the others were done.
We suspect that those are the busiest senders: a link looks for another replica only while its backlog grows, and its socket never changes threads.

The second run of `recovery.toml` shows that more clearly. One replica began to serve 3.7 s after the first. It then worked off its clients' backlogs alone for ten seconds, while the other two had caught up.
**Keeping its clients for 2.5 s may have made that worse.** The next thing to try is that a busy link looks for room whenever its backlog is long, and not only while that grows.

This profile is of three seconds in the middle of that backlog, at 1.25 million a second.

| Threads | Cores | Where the time goes |
|---|---|---|
| Intake | 8.1 | 37% in the kernel, 7% on signatures, and 7% in the maps of the fair queue and the schedule. They also waited for a core for a quarter of the time, while about one core of each replica's eight was idle |
| Senders | 6.9 | 38% in the kernel |
| Checkers | 6.4 | Signatures |
| Deciding | 1.6 | A third on fetching rows |

Light senders catch up first, and then cost a packet for each voucher again, while heavy ones still wait.
