# 40,000 watchers

**The problem.** A watcher looked up every hub and fetched a proof for every root: 160,000 of each a second for 40,000 providers at 40 hubs with 10 s epochs. Each validator, and each replica of the ledger,
served the public on one thread. A trial with 120 watchers measured about 32 sockets each, 34 µs for a proof, 275 µs for one on a new connection, and 23 µs for a lookup. That fails at about 4,000.

## How often to look

| Option | Verdict |
|---|---|
| Each hub every two minutes | A provider at one hub, which costs little, would be two minutes late too. Forty looks at once also need forty connections |
| The same, and at once at half of the cap | Reckoned to break a promise. If the validators go away, the last leaf is up to two minutes old, so the default cap lasts seven minutes and not nine |
| **One look every 3 s, at the hubs in turn; each second above a twentieth of the cap** | Chosen. It is 13,300 looks a second at any number of hubs up to 40, and 30 s of the cap's ten minutes |

It replaced the guess at when a hub's next root is due. A claim now includes every hub with open receipts, or leaves that are read one by one would make more claims.

The rule that a receipt is at most four epochs ahead of the newest root stays. With short epochs and many hubs, some payments therefore wait for a lookup. The benchmark makes those lookups, and does not time them.

A first version let a look that failed wait for the next round. With 3,000 watchers and 47 nodes on four busy cores, the lag was 228 s. Failed looks now take turns of their own. That change was not measured by itself.

## One connection

| Option | Verdict |
|---|---|
| One query at a time for the whole client | In the trial, 122 µs a second for a watcher where it had been 381. But a hub without proofs would hold up presenting at another |
| Pipelining | Not built. Replies come in order, and a validator holds a request for 2 s if it lacks the root |
| Only queries for one leaf take turns, each for at most the 250 ms after which it is hedged | Worked for 10,000, and collapsed for 40,000 |
| **The same, but routine queries are not hedged, and keep their turn for 5 s** | Chosen, and later [given to a task](#the-storm-of-connections) |

**The collapse.** We had reckoned that the validators' threads could absorb the hedges, and had not counted their cost at the clients. Once an answer took 250 ms, each look opened up to three more connections, and closed the slower ones.
A thinned run with 40,000 watchers on 16 busy cores opened 14,000 a second. Its profile had 29% of the generators' time in Linux's search for a free port, and much of the rest in handshakes.
All watchers on one machine have one source address, and `connect` took 16 µs with 14,000 connections to one port, and 329 µs with 14,500. Each watcher [now has its own](#the-full-size).

## Late roots

Five minutes after the last root, every watcher fetched the proofs of all its open receipts: up to 48 million, from validators that were already in trouble.

| Option | Verdict |
|---|---|
| A random start within six hours | One dead hub that its owner freezes after an hour would find most watchers without proofs |
| A fixed number of pairs a second for each watcher | The largest providers would need days |
| **One hub every 74 s for each watcher, with a random phase** | Chosen. About 16,000 a second (reckoned), whether one hub is late or all. One hub takes 74 s more, and forty take 50 minutes |

No money depends on these proofs. A watcher still never freezes a hub without them, and reserves what it cannot prove after another's freeze.

## The servers

Both ports deal connections out to one thread for every two cores, and at most four. Each thread shares its time by caller, as the one did. Every connection of the ledger was also woken by each log entry, since it waited on the replica's whole status.
A validator had 7,000 places at 20,000 descriptors, and now has 14,000. The gains of these three were not measured apart.

## Runs

One run each, and none had a violation. In each, receipted equalled paid. Only the second is a workload of this repository as it stands.

| Workload | Machine | Slowest root | `watcher_lag_s_max` | Cores of a ledger replica, and of a validator |
|---|---|---|---|---|
| A quarter of `watchers`, with 200 senders, for 30 s | 16 busy Xeon cores | 4.0 s | Too short to tell | 0.26, 0.16 |
| `watchers`, with routine queries still hedged | 32 EPYC cores, AVX2 | 6.1 s | **379 s** | 0.50, 0.91 |
| All 40,000, not hedged, with 16 senders at a twentieth of the rate, for 10 s | 16 busy Xeon cores, debug build | 2.2 s | Too short to tell | Not noted, 0.25 |

In the second the machine had no idle time, and spent 64% in the kernel. The generators took 13.4 cores and 67 GiB, and their senders reconnected 660,000 times. The median voucher waited 4.5 s, and p99 was 259 s.
On the same machine, `claim-flood` paid everyone in 14.3 s.

The third is the thinned run that had collapsed. Without hedges, 133 failed looks were logged where there had been 17,535, and the machine opened 3,600 connections a second where it had opened 14,000.
Other work on the machine differed between the two, and the first was sampled earlier in its run, so that shows only a direction.

## The full size

Without hedges the lag was [still 341 s](../measurements/speed-against-2e0b9e42.md#watcherstoml), on a machine with no idle time. At half the size on 16 Xeon cores, a profile between two stages showed what watchers cost with no voucher on its way:
3.3 cores for 20,000 of them, 2.0 for the ledger's public threads and 1.0 for proofs. No function had 5% of that. Once the cores ran out, the machine opened about 4,000 connections a second, as links and watchers took late answers for dead peers.
So we looked for whole messages to remove.

| Change | What it removes, a second, for 40,000 (reckoned) |
|---|---|
| An idle client asks for no heartbeats between blocks | 80,000 of the ledger's 100,000 `Tip`s, and their acknowledgements. That is about as many as the receipts |
| A payment with an epoch that is too new looks up 16 hubs at once | About 20,000 of 30,000 lookups. Fewer payments wait for one, too |
| What a hub has paid is read again only when a claim seems due | 13,000 lookups, of 40 rows each |
| In the benchmark, each watcher has its own address on loopback | The search for a port, in a storm of connections |
| In the benchmark, replicas that outnumber the cores have one intake thread each | 40 hubs had 480, so nearly every voucher woke a thread of its own |

A new hello asks for the quiet connection, and a client falls back if the ledger does not know it. Probes by the client would not do, since a connection reads nothing while its transaction waits.
The price is that an idle client finds a frozen replica after 4.5 s and not 2. Hubs and validators keep their heartbeats.
We did not let a receipt's epoch run ahead by the clock, which would remove the rest of those lookups and weaken a promise.

One run each, on 32 EPYC cores with AVX2. None had a violation, and receipted equalled paid. Only the last had unserved vouchers: 18. **Only the last change was measured by itself.**

| | Measured, s | Receipts/s, of 89,500 | p50, p99 | Lag | Idle | Cores: hubs, generators, validators, ledger |
|---|---|---|---|---|---|---|
| Before | 300 | 83,160 | 2.8 s, 220 s | 341 s | None | 14.3, 11.1, 3.2, 2.1 |
| The first four | 20 | 84,769 | 2.0 s, 4.2 s | Too short | 3% | 16.2, 8.6, 3.0, 1.9 |
| All five | 130 | 89,471 | 0.10 s, 1.7 s | 122 s | 13% | 11.6, 9.6, 3.2, 2.2 |
| All five, at `e78fc01d`, with up to 4 cores stolen | 300 | 89,147 | 0.72 s, 4.7 s | **335 s** | About 7% | 8.9, 10.8, 3.9, 2.7 |

**So the whole run (seed 2066548763) still missed its aim.** In its first minute and a half the machine opened at most 2,000 connections a second. The host then took 4 cores for 100 s, and that rose to 14,000 to 18,000, where it stayed when the host took only 1 to 3.
Senders reconnected 19,000 times in all, so nearly all of those were the watchers'. That is about one for each look, and 945 looks logged that no validator answered.
Our guess is that a watcher whose own thread is late drops its connections at their timeouts, and that the handshakes keep the thread late. We have no profile of it, and do not know whether they led to the ledger or to validators. Nor do we know why the 18 were unserved.
A link to a hub counts only the time that its own thread has lived through. These two connections were tried that way [next](#the-storm-of-connections).

In the same sitting `claim-flood` (seed 61988822) paid everyone in 16.0 s, with no violation and none unserved. Its slowest root took 9.4 s.

The search for a port, our first guess, is not among the 45 costliest functions of either new profile. We have no profile of the first row. The watchers' threads still take 5.8 cores, and each watcher still walks its 40 hubs three times a second.

## The storm of connections

We reproduced it with a fifth of `watchers.toml` on 12 Xeon cores, by moving all its processes to fewer cores after 10 s. The guess was one cause of five.
We found each by reading, and each has a test in simulated time that failed before. We did not measure their shares of the real storm.

| Cause | Cure | Its test, before and after |
|---|---|---|
| A handshake needs three turns of its task, so a late thread ran out its own timeout | `host::patience` counts a timeout in ten steps, without the task's lateness | No welcome after 8 handshakes, and one after 1 |
| When all peers were slow, a client left each for the next, for ever | The wait doubles after each round of timeouts, at most twice. The first round is as quick as before, and so is a failover | None after 14, and one after 4 |
| In a long queue, each look got its turn just before its 20 s ended, and took the connection with it. A slow ledger also counted against the validator whose root it confirmed | A task sends routine queries, the newest first, and outlasts their callers. Confirming comes after it | 16 of 80 looks answered, and at least 60 on one connection |
| A client that a full validator had evicted went back to it, and evicted the next. A validator has 14,000 places for its 10,000, so a storm that crowds one would last | A client whose connection was closed picks a validator at random | Always the same one, and several |
| A payment that gave up after 1 s threw away its lookup of 16 hubs, and those at the other 15 made their own | The lookup outlasts the payment, and takes the other hubs' turns | No payment heard an answer, and all share one lookup |

Our first cure for the queue kept its order, and failed a query that had waited 15 s. That broke the test in which forty patient callers are all served. Newest first needs no such limit.

One run each. New connections are the watchers', in samples 5 s apart that miss the shortest ones.

| 8,000 watchers | Before | After |
|---|---|---|
| At 40 hubs, on 2 cores where they had used about 10 | 50 to 100 a second to the ledger, and then validators too: 800 after 40 s, and rising | None to the ledger. To validators 400 a second at the most, and 160 after 40 s |
| At 5 hubs, on 1 core where they had used about 7 | 830 a second after 50 s, and rising | 160 at the most, and none after 45 s |
| The lag in that run | 58 s | 57 s |

The wave that remains begins after 30 s, when validators close idle connections. **So on a seventh of the CPU the storm is gone, but the slowest watcher gains nothing.** We reckon that a look needs about ten turns, and that each then takes seconds.

The whole `watchers.toml` (seed 25104979), on 32 EPYC cores, had no violation and nothing unserved, and receipted equalled paid:

| Receipts/s, of 89,320 | p50, p99 | Lag | Slowest root | New connections a second | Idle | Cores: hubs, generators, validators, ledger |
|---|---|---|---|---|---|---|
| 89,330 | 0.035 s, 1.1 s | 123 s | 3.95 s | 96 to 144 | 12% | 12.0, 9.5, 3.1, 2.1 |

Of that lag, 120 s are the round of forty hubs. **No core was stolen in this run,** so it does not show the cure at the full size, and the code before might have passed it too.

We cut no CPU. In a profile of the fifth, no function has 5% of the watchers' threads or of the ledger's public ones, and validators spend twice as much on checking roots as on proofs.
The three walks over the hubs are a fifth of the watchers' time, which is about one core of the 32.

## A hot hub

Eight hubs of one replica had a Xeon core each and their files in memory. Each took `watchers.toml`'s stream of 2,000 a second, with 200 payers and no watchers, for 12 s. In every second run hub 0 took seven times that, which is four times the mean.
No run had a violation or anything unserved. This is a light load, and tries the shared validators and ledger only a little.

| Turn | p99 of the other seven, ms: even | With the hot hub | The largest rise of one |
|---|---|---|---|
| 1 | 6.04 to 6.22 | 5.51 to 6.20 | 2% |
| 2 | 5.50 to 5.88 | 5.92 to 6.33 | 13% |
| 3 | 6.26 to 9.86 | 6.47 to 7.12 | 9% |
| Each hub's median | 6.04 to 6.22 | 5.98 to 6.33 | 3% |

## Placing new accounts

The less loaded of two random hubs would make even a first account's hub a matter of chance. The least loaded hub would get every account until its roots showed them.
So `deposit` leaves out the hubs that pay providers faster than the mean, and takes the one with the fewest accounts, which the ledger counts at once. A dead hub would always win that, so it must also answer.
Money stands in for vouchers, because only money is on the ledger. A hub with other validators than hub 0 is never chosen, since that would change whom the payer trusts.
