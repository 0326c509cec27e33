# A starved leader steps aside

## Problem

In the [first run of forty hubs](../measurements/forty-hubs.md), nearly all that was shed was on three whose leaders had lost cores to their hosts. We left it, since a leader would have to know that another would do better.
It came again: the same three machines served `headline` at a p99 of 148 ms, and then at 690 while the leader lost 3.1 of its 8 cores. So we sorted 67 runs of a hub at 510,000 a second by whose cores were stolen:

| Cores stolen | Runs | p50 ms | p99 |
|---|---|---|---|
| Under 0.5 from the leader, and under 1.5 from each follower | 32 | 33 to 47 | 133 to 329, and 169 in the median |
| 0.5 to 2.3 from the leader | 27 | 39 to 114 | 136 to 387, and 207 in the median |
| Under 0.5 from the leader, and 1.7 to 2.3 from a follower | 5 | 34 to 58 | 157, 163, 170, 172, and 768 beside a starved generator |
| 2.3 or more from the leader | 3 | 65 to 145 | 377, 1,254, 2,008 |

Every commit waits for the leader, which also sends the most. It waits for only one of the followers.

## How to tell

**By how late its timers fire** (`d4701fb`, replaced in the next commit). That needs nothing of the system, and should notice any cause. It noticed none. Timers were 1.0 ms late on average on a calm machine, which is their rounding,
1.1 with 1.7 cores stolen, and 1.3 with 1.9. Even a real-time program on every core for a third of the time made only 1.4. We think that a thread that has slept is the first to be served.

**By slow commits.** Not built. They are as slow when the hub is simply full, and then every handover makes it worse.

**By what the host steals,** which Linux counts. Each replica reports its share over the last 5 s. A leader hands over if it loses twice as much as a follower and a tenth of its cores more, and that follower has all that is committed.
Replicas on one machine read the same count, so a benchmark there is left alone unless their spells fall very differently. A host steals more from a busier machine, so the trouble might follow the lead round; hence a leader's tenure doubles each time it gives way.

It sees only a virtual machine's host. A leader that is slow for any other reason but its disk still stays.

## Measured

We made the most starved of twelve machines the leader, and ran `fleet`'s traffic for 30 s, taking turns. The host, not we, chose how much to steal.

| | Cores stolen from that machine, in the first 4 s and the last | p50 ms | p99 |
|---|---|---|---|
| It stays | 0.4, 0.9; 2.9, 1.3; 3.5, 2.3 | 41; 110; 117 | 190; 537; 560 |
| It may step aside, and did in all three | 3.5, 0.2; 2.4, 1.1; 0.4, 0.1 | 37; 37; 31 | 205; 170; 89 |

A machine that no longer leads loses less, so the second row's figures are partly its effect and partly luck. A second hub's leader was hardly starved when measured: 105 and 131 ms without, and 163, 172 and 125 with, and one run that our script began too soon.
The handovers came during the warm-up, so **their own cost was not timed.** In a later one at full load, by the logs, the new leader stood after 39 ms.

In the simulation, the machines whose threads stall now also report stolen time, so such handovers fall in the midst of other faults: in 15 of 20 seeds that we looked at.

## What review found

**The first rule could cost an honest hub its life to gain some speed.** It took any follower that was level, even one that could not reach the ledger or the archive, and that had just stepped aside for it.
Nobody then posted or answered for 16 s. A reader found that; no test had, since the simulation's windows are longer. But its log shows it: in 1,000 seeds of the dead hub, 12 of 688 such handovers went to a replica
that had been cut off from the ledger for 5 to 29 s.

Remembering who had stepped aside would have spared only those that had already led. So every replica now looks for the ledger and the archive, every 4 s, and *volunteers* only if both answered and its last write to the archive did not fail.
In the same seeds that leaves 1 of 694, cut off 9 ms before. A cut can go unnoticed for 8 s, which is no worse than a cut of the leader itself. Elections take no notice of it, since a leader that cannot settle is better than none.

The same reader found three smaller faults, also fixed. A replica that had just started, or failed to read the count, reported a share that it did not know. And two reasons to hand over could name two successors at once.

A second reading found that a leader that stops, or whose disk is slow, chose no better. Those now prefer a volunteer, even to a longer log. We left two things, which pull opposite ways:
a replica that can read the archive but not write it volunteers until it has led and failed, and one whose write failed does not until it leads again or restarts. After a long outage of the archive, a starved leader may therefore stay.

## Later: steal time is a duty like the others

Steal time was the last special case in [the one rule](leadership.md). It was compared as a number, and its grace period doubled. We cannot make a host steal
on demand, so we replayed what hosts had really stolen through both rules, with a throw-away script. One set of traces is from eight busy 8-core virtual machines, about
14 minutes of load on each. The other is from the 20 benchmark reports in `docs/results` that record it for every second. We drew 3,000 groups of three traces, each five minutes long.
Little is stolen in most of them, so we also multiplied them by 3 and by 10.

Each cell is the share of the leader's CPU time that was stolen, in percent, and then the handovers in an hour.

| Traces | The leader stays | Twice the follower's, and 10% more | **Failing above 10%, able below 5%** | Above 20%, and below 10% |
|---|---|---|---|---|
| Virtual machines | 0.43 | 0.40; 0.40 | 0.40; 0.42 | 0.43; 0 |
| Three times that | 1.28 | 0.95; 1.07 | 0.95; 1.08 | 1.19; 0.43 |
| Ten times | 4.28 | 2.95; 2.48 | 2.91; 3.63 | 3.04; 1.67 |
| Benchmark reports | 2.18 | 1.07; 0.60 | 1.07; 0.60 | 1.11; 0.60 |
| Three times that | 6.55 | 3.05; 0.60 | 3.06; 0.60 | 3.07; 0.60 |
| Ten times | 21.84 | 6.30; 6.65 | 6.91; 5.86 | 7.04; 4.09 |

Fixed thresholds do as well on the real traces, so the comparison and the doubling are gone. They are a little worse only where all three replicas lose much, since
a leader at 40% now stays although a follower loses 10%. A replay cannot show steal time that follows the lead. Against that, a replica that has failed as the leader does not
offer itself for ten minutes, as it does not for a while after failing at `commit`. The replay includes that wait.
