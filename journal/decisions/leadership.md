# Leadership follows progress

## Problem

A review found single faults on one machine that stopped a hub for as long as they lasted. Raft's only test of a leader is whether a
majority acknowledges its heartbeats, which are small and travel on connections that the leader made.

| The leader's machine had | What the review measured |
|---|---|
| A firewall on inbound connections | No receipt for the whole fault of 40 s |
| An MTU black hole | The same, while `meterline status` showed three replicas serving |
| Half of its flows lost | A wait of over 10 s in 20 of 40 simulated seeds, because a link needed all six of its streams |
| A hung apply thread, sealer or archive write | It kept the lead until the lease ended |
| Peers 200 ms away, and then died | A wait of over 10 s in 4 of 10 seeds |

`meterline bench` exited with 0 after the first two. We already had three ways to hand over, for a slow disk, for
[steal time](starved-leader.md) and for a lost ledger, and each had its own idea of who could take over. We were asked for one rule in their place.

## The rule

**A watchdog** was the review's sketch, and we did not rebuild it. A leader that cannot commit, apply or be reached falls silent for 3 s.
The review measured longest waits of 3.4 s for the firewall and 5.1 s for the MTU hole. It would have been a fourth special case, it did not
cover the owner's work, and 4 of 10 seeds with half of the flows lost still failed.

**We chose a comparison.** Every replica checks itself at each of a leader's duties, and a leader hands over when a follower has been able,
and it failing, for the duty's grace period. [docs/replicas.md](../../docs/replicas.md#who-leads) lists the duties. Four things keep it from flapping:

- The timer runs only while one same follower is better. Overload and an absent ledger start no timer.
- Duties are ranked, and a successor must be no worse at any duty that matters more. So two replicas that each lack something do not swap for ever.
- A delay between "able" and "failing" is marginal: good enough to keep the lead, but not to take it.
- A replica that has failed at a duty that only a leader can try does not offer itself for a while.

Slow syncs rank below the owner's duties. A slow disk costs milliseconds, while a leader without the ledger costs the hub its lease.

**The old special cases.** We ran the old and the new program side by side at 1,000 vouchers a second, with five slow disks on the leader and
then a cut from the ledger. Both handed over all six times, and neither had an outage. The p99 was 65 ms before and 68 ms after, and the cut
was acted on after about 16 s in both. So the slow-disk path, `step_aside` and `volunteer` are gone. By its constants the new rule waits 200 ms
longer for a slow disk, which clients do not feel, since the two followers are a majority.

Steal time goes through the same rule, but it is still compared as a number, and its grace period still doubles. We cannot make a host steal on
demand, so we could not show that a plain threshold would do as well. One thing did change: the difference must now last for 10 s, where one
window of 5 s used to be enough for a leader that had led for long.

## Handing over when messages do not get through

openraft's leadership transfer needs the successor to have the leader's whole log, which is just what an MTU hole prevents. Its leader
also never steps down. So a transfer that has not worked after four ticks is followed by silence, and the followers' timers do the rest.

The probe that finds an MTU hole is a separate call of 10,000 bytes. We first meant to pad every poll. But then the sick leader would get no
reports, and could not know that anybody was better.

## Timeouts

openraft fixes its lease and its election timeout when it starts, and it refuses writes once its newest acknowledged heartbeat is older than the
lease. That heartbeat can be two round trips old, so a lease of 350 ms cannot work at 200 ms. We saw three options.

- **Longer constants** would slow every local failover.
- **Measuring once, at start,** would miss a route that changes later.
- **Running the timers ourselves** is what we built. openraft gets the longest lease that we could need. Our code ends a follower's lease earlier,
  by telling it of a transfer from its leader to that same leader, and starts the pre-vote. This bends openraft's interface, so check it on an upgrade.
  Safety does not rest on it, because reads are confirmed by a quorum.

The round trip is the minimum of the last four polls. A mean would let a slow leader lengthen its own timeouts.

## Links

A call that is late is also sent on another connection, and a bulk link is made of whichever streams finish their handshakes. We did not build a
link that survives the death of one stream in mid-flow. It would need numbered frames, acknowledgements and a reorder buffer, to save one
timeout of 1 s. A link that opened with fewer streams keeps that many until it is next dialled.

## What the tests found

- **Handing over to a replica that could not be elected.** Three of five were catching up, so nothing committed, and the leader gave way every 1.7 s
  to the one follower that looked able. Its silence starved the catch-up for 16 s. A replica now offers itself only if it has links to a quorum of
  voters, and a failed handover is followed by a pause.
- **A ledger replica whose intake thread hung** kept sending heartbeats and answering reads, but swallowed every root. Three hub leaders failed in
  turn, and the lease ran out. The fault was not theirs, so no rule of leadership could cure it. The ledger's client now leaves a replica whose oldest
  call is unanswered for 8 s.
- **A replica in an MTU hole kept its clients** for 6.7 s at 200 ms apart. It now stops serving as soon as it fails at `connect` while a peer does not.
- **A client waited 9.3 s under `half-flows`,** with only ten connections. We took the cause to be a handshake on a dead path, which is excused for 8 s while other
  connections hear from the same replica. Our first fix tried another replica after 2 s, and the test of 1,500 links caught it making 48
  needless handshakes. It now does so only if the replica has answered no handshake in those 2 s.
- **Hedging without a limit made a storm of connections** on a congested path, which outlived its cause. The independent check found that. Extra attempts now come out of a token bucket.
- **Four of 600 seeds at 200 ms apart** kept an early voucher waiting for 10.2 to 14.5 s. A link waited three rounds for its missing streams, a new leader fell silent
  before its first acknowledgements came, and a sick replica won the next election. We changed all three, and shortened the limit on apply lag at a distance.
- **A client marked both healthy replicas as silent** during an election, and then asked only the sick one for 10 s. That was one seed in 2,298. It now tries all of them again after two rounds.
- **Our own mistake in the simulator.** Tiny thresholds, drawn between replicas 200 ms apart, left room for five commands a second, which is less than the load.
  Two of the first 100 seeds failed while no fault was on the hub. Distant runs now keep the usual thresholds.

## Measured

All of this ran on one machine of 32 cores, whose load was between 20 and 190 from other work, so the times are noisy. These are all our runs of `gray.toml`,
at 100,000 vouchers a second. The aim is no outage over 5 s, or 10 s for the restart. Each figure is the worse of the fault's start and its end, in seconds.

| Run | Deaf | MTU hole | Half of the flows | Hung disk | Kill | Restart | Longest wait | Unserved |
|---|---|---|---|---|---|---|---|---|
| The first version | 0.1 | 1.9 | 1.9 | 0 | 4.8 | 7.0 | 5.4 | 0 |
| With validators, at a load of up to 160 | 16.3 | 3.2 | 14.2 | 0 | 14.2 | 4.0 | 4.8 | 0 |
| The same, at a higher priority than the other work, as are the rest | 0.1 | 0.5 | 2.4 | 0 | 0 | 2.3 | 3.3 | 0 |
| With the token bucket and the quicker links. The machine's disk filled, and stopped the ledger | 0.1 | 0.9 | 18.4 | 0 | 0 | 3.4 | 5.9 | 0 |
| The same program again | 0.3 | 0.7 | 1.3 | 0 | 0 | 2.3 | 3.4 | 0 |

**Two of the five runs missed the aim,** though none broke the promise of 10 s. An outage lasts until the last late tenth of a second, so one hiccup long after a fault counts in full.
In the second run those hiccups were under 2 s, and no leader changed during them. In the fourth, vouchers waited up to 5.9 s, beginning 11 s into `half-flows`. We kept no logs of it, and do not know
whether the machine or the hub caused that.

**Flapping.** The lead did not move once in `overload.toml`, where 11 million vouchers were shed. Nor did it move in 30 s with the whole ledger paused, in 30 s with all validators dead, or in 8 s with all three disks hung.
In that last case `meterline status` showed all three replicas as not serving.

**Seeds.** Before the last fix to the client, 2,298 seeds ran: 918 of `gray`, 1,253 of `faults` and 127 of the other stories. Only the one above failed, and it passes now.
At 200 ms apart there is little to spare: the library may hold an early voucher for over 4 s, and a failover can then take 5.

## A step of the leader's clock

The lease runs by the date, and the epoch ran by a timer. When a leader's clock that was two hours slow was corrected, the lease ended at once, and nothing sold for 24 s, until the timer ended.
To seal when the lease has lapsed would miss a step that leaves only a moment of it. So a seal is due once either the timer or the date says that the epoch is over, and the date is read at every block.
