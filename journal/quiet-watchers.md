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
| **The same, but routine queries are not hedged, and keep their turn for 5 s** | Chosen |

**The collapse.** We had reckoned that the validators' threads could absorb the hedges, and had not counted their cost at the clients. Once an answer took 250 ms, each look opened up to three more connections, and closed the slower ones.
A thinned run with 40,000 watchers on 16 busy cores opened 14,000 a second. Its profile had 29% of the generators' time in Linux's search for a free port, and much of the rest in handshakes.
All watchers on one machine have one source address, and `connect` took 16 µs with 14,000 connections to one port, and 329 µs with 14,500. A source address for each watcher should remove that cost. It is not built.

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
**The full size has not been run since the hedges were removed.** On the same machine, `claim-flood` paid everyone in 14.3 s.

The third is the thinned run that had collapsed. Without hedges, 133 failed looks were logged where there had been 17,535, and the machine opened 3,600 connections a second where it had opened 14,000.
Other work on the machine differed between the two, and the first was sampled earlier in its run, so that shows only a direction.

## Placing new accounts

The less loaded of two random hubs would make even a first account's hub a matter of chance. The least loaded hub would get every account until its roots showed them.
So `deposit` leaves out the hubs that pay providers faster than the mean, and takes the one with the fewest accounts, which the ledger counts at once. A dead hub would always win that, so it must also answer.
Money stands in for vouchers, because only money is on the ledger. A hub with other validators than hub 0 is never chosen, since that would change whom the payer trusts.
