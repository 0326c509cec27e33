# Hedging that does not feed congestion

## Problem

Hedged calls between replicas made [a storm of connections](independent-check.md) on a congested path. A token bucket was added, and then its burst was cut.
That limited the rate of new connections, but they never stopped coming. The cause was that **a late attempt was dropped** once another had won.
Its connection was lost, so the next call dialled again, and nobody ever saw that the late answer would have come.

## Design

- **No attempt is abandoned.** It runs until its answer or its timeout, and its connection is then reused. Links that stay idle for a timeout are closed.
- **The limit is on extra attempts in flight,** 8 to each peer, and not on their rate. The token bucket and its two constants are gone.
- **The delay before a hedge follows the slowest recent poll.** A dead path gives no answer and a congested one gives slow answers, so only congestion lengthens it.
- **Bulk links are not hedged.** They try 8 connections once, and take those that open.

## Measured

On a paused clock, three callers on a path with 170 ms of queueing open 11 connections in 30 s.

We also repeated the earlier experiment, in which the one relay of eleven replicas is stopped for 170 ms of every 200, for 5 s. It holds about 360 descriptors at rest.
The first two rows are from that earlier entry, so they were measured at another time.

| Program | Machine | Runs | Descriptors at the peak | Until all groups served again |
|---|---|---|---|---|
| The token bucket | Busy | 2 | 2,303 and 2,694 | 1.6 and 2.2 s |
| No hedging | Busy | 2 | 489 | 0.1 s |
| Nothing abandoned | Load of 77 to 212 | 4 | 1,512 to 2,930 | 0.6 to 2.5 s |
| And the delay follows the slowest poll | Load of 154 to 232 | 4 | 1,082 to 3,139 | 0.6 to 4.3 s |
| Nothing abandoned | Quiet, 8 cores | 12 | 1,001 to 1,331 | 0.1 s in 8 runs, and 0.3 to 1.2 s in 4 |
| **And the delay follows the slowest poll** (kept) | Quiet, 8 cores | 12 | 1,000 to 1,155 | 0.1 s in all |

The busy runs could not tell the two apart, and we had removed the second change when the quiet runs came in. The token bucket was not run on the quiet machines.

Hedging still costs one wave of connections when congestion begins, since at that moment a slow path and a dead one look alike. On a machine so starved that calls
reach their timeouts, connections are still lost and dialled again.

## The same lesson at the validators

One dead-hub seed in a run of 18,920 lost a hub's last root. Three validators lost their disks 10 s apart, and each asked the same lying peer for a refill, which said
`Working` for the whole timeout of 60 s. A validator now also asks the next peer when no leaves have come for 3 s. Our first fix never went back to a peer that had failed,
which its test caught. A liar that sends a few leaves every two seconds can still hold a refill for the 60 s.
