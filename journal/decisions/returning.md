# A replica's return

**The problem.** On [separate machines](../measurements/separate-machines.md), killing a leader cost 1.7 s and its *return* cost 8.9. The run's
report shows the fleet about 250,000 receipts a second short from one second after the restart. A replica that far behind
does not serve, so no client had moved to it yet. That left the leader, which sent the old log as fast as it would go, with
up to 64 MiB on its way, through the same network as its clients and commits.

We got the same on one machine, by narrowing a network namespace's loopback to 520 Mbit/s under 100,000 vouchers a second:
0.6 s for the kill, and 5.7 s for the return. That machine was too busy to compare fixes on. With the first pace below, p99 was
at most 0.6 s in the ten seconds after the return, where it had reached 3.2; but it reached 2.3 s later in that run, and we do not know why.

## How fast to catch up

| | |
|---|---|
| A fixed pace | Not built. One that a narrow network can spare makes a rebuild needlessly long on a wide one |
| Yield whenever commits are 12 ms later than usual, down to 16 MiB/s (`3d3c076`) | **Wrong.** See below |
| **Yield to lateness beyond the usual jitter, and never below the log's own rate** | Kept, as `net::throttle` |

Only a follower that does not serve is paced, and only while the others can commit without it. When it is needed for a
majority, its catching up *is* the outage, and nothing holds it back.

**Our wrong guess** was that service should always come first. On machines whose host takes their cores, commit times
jump by more than 12 ms all the time. The pace sank to about the log's own rate, or below. On separate machines a replica
was still not serving 30 s after its restart. In `failover.toml` a wiped one had not received its checkpoint
after 32 s, when the next fault took a second disk, and the hub had no whole majority for about 45 s. No answer was wrong.
A slow return is not free: it is time with nothing to spare.

The corrected rule has a table test over a model of a link. The runs named here, and those under
[Recovery](../measurements/earlier-figures.md#recovery), came before it.

In that run the leader also lost touch with both followers twice while they were being sent checkpoints, and each time the transfers
began again. A transfer cannot be resumed. We left that.

## Serving too soon

Lag is the age of the oldest commit that is known and not applied. After a split, a replica learns of all that it missed at once, so for
0.35 s it had no lag. Now one that has been away serves only once it has heard the leader's own position, and has applied all that was
committed a heartbeat ago (`policy::Standing`).

## After a power cut on all three

Key tables were made by one thread. They are now made by as many as there are intake threads, whose cores are idle until the log is
replayed. On separate machines at 510,000 a second, one run, the replicas served 3.4 to 3.6 s after their restart, where receipts had taken
10 s from the cut. The two runs need not have had as much log to replay, so not all of that is the tables.

It still took about 23 s until 99% of new vouchers were served within a second. That is the backlog: the hottest provider's
connection drains one window of vouchers in each wait. Replay itself was not made faster. On one machine with half its cores
stolen, the first replica served after 12 s and the last after 22.

Followers keep their clients through an election: in the runs of `throng.toml`, no replica sent its clients away more than twice in four faults.
