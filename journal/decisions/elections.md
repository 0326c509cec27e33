# Elections between distant replicas, and the last seconds below ten

## Problem

About one `gray` seed in 350 [missed the 10 s](../measurements/long-run.md#a-second-run-with-relays), all between replicas 200 ms apart. In the worst, a sick replica won an election.
Failures that rare say little, so the simulation now prints each run's longest latency. We then worked on the slowest seeds, whether or not they failed.

## What we found, and what changed

| Cause | Change |
|---|---|
| openraft's own election timer still ran. Its 1.5 s were shorter than our backoff at that distance, so the sick old leader stood in spite of its health | That timer is off on followers |
| The random part of a timeout was 350 ms, which is about as long as an election. So all followers stood at once, and a winner was deposed within 200 ms | Followers stand in turn, in an order that they work out from each other's reports. A vote gives its candidate a lease in which to win |
| After a transfer had failed, followers waited out a whole lease | A transfer ends the lease |
| A leader whose entries reached nobody still waited for them to reach its successor | It resigns, and the successor stands with the log that it has. That saves about 0.8 s |
| A hung disk went unnoticed while there were no entries to sync, and a hung reader thread while the cache held everything. Such a replica was then chosen | Votes and idle syncs are timed, and the reader is probed |
| A stalled commit was allowed 30 ticks, which is 3.5 s at that distance. Most of that is an allowance for busy machines, which distance does not change | It is now 2.0 s there, and a link's timeout is 1.8 s instead of 2.3. Local values are the same |
| An election restarted the timer of a follower that could call no leader, so it kept its clients | It does not |
| One dead stream stopped a link | [It does not](dead-streams.md) |
| An early voucher's hold of 3 s began again whenever its pair's total moved. One took 8.4 s **with no fault at all** | The hold counts from its start. A total that moves adds only 1.5 s |
| A client left a silent relay, and then a stuck one, and still tried a third before the replicas | Any two bad relays send it to the replicas |

A handover also needs a report that is newer than the leader's trouble. Without that, a stall of all links for half a second had moved the lead once, on real processes.

## Options that we did not take

- **Barring a sick replica from standing.** It may have the only log that can win. In the order it comes last, which costs time only when it is needed.
- **Padding votes, to prove that large packets get through.** It catches only an MTU hole, which the probe already reports. It would also leave a group without any leader if every path had such a hole.
- **Ending every hold at a fixed time.** It would refuse honest vouchers at the end of a long chain that is still moving.

## Measured

Fresh `gray` seeds, by their longest latency. A voucher that is refused as early takes over 3 s in any run.

| Build | Seeds | 7 s or more | 8 s or more | 9 s or more | Over 10 s |
|---|---|---|---|---|---|
| Before | 1,100 | 51 | 18 | 8 | 3 |
| The order, and links that survive | 1,600 | 49 | 12 | 2 | 1 |
| And the shorter hold and timeouts | 1,200 | 14 | 3 | 1 | 1 |
| And a link's new pacing, with tiny thresholds at a distance | 2,500 | 19 | 4 | 1 | 0 |
| And resigning | 2,800 | 10 | 3 | 1 | 0 |
| And the reader's probe | 2,400 | 11 | 1 | 0 | 0 |

**We guessed wrong** that elections were most of the problem. Fixing them alone still left seeds of 9 and 10 s, and most of their time was in the client's hold.

## Catching up under tiny thresholds

A follower that got one entry in each append caught up too slowly, if it also had a window of one append or synced each append alone. We first let appends
pass the window while a follower was behind, which cured only the first case. We then gathered the following requests into each small append. That waited for ever at the end
of a range, and 4% of the seeds failed. Now an append gathers only while the window is full, which is when waiting costs nothing.

Distant runs had been given the usual thresholds, because tiny ones carried less than the load. With all of them restored, 10 of 750 seeds waited over 10 s, and one for 55 s. An entry that holds one command,
with one entry in flight, carries five commands a second at that distance, and no design can change that. So distant runs now draw tiny thresholds if they allow eight entries in flight, which is a third of them.

Between distant replicas, a follower could also be sent one checkpoint after another for ever. The log after each was purged before the follower's link had opened.

## On real processes

One run of `gray.toml` on a quiet machine had no violation and nothing unserved. Its longest outage was 0.6 s, for the restart, and its longest latency 1.6 s.
Half of the flows cost no outage, where [earlier runs](leadership.md#measured) had 1.3 s and more. Those were on a busy machine, so the two do not compare well. We had meant to make three runs.
