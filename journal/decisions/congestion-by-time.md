# Limits that a faster hub outgrew

## Congestion

**Problem.** An intake queue was congested at 1,024 vouchers, which a fast thread answers in 4 ms. So any short stall began the fair queue's rules. On a relay's link those sort by provider,
each answer then needs its own proof, and hub and relay become too slow to clear the backlog. One trial fell from 800,000 a second to under 200,000, and stayed there.
Besides, only 2,048 spare vouchers could be on their way, and at a new hub all are spare. With a wait of 20 ms, that is 100,000 a second for a thread.

| Option | |
|---|---|
| A larger `window` | It hides the problem up to some other speed, and lengthens the waits at a slow hub |
| Congested only if the queue takes long to drain | One flooding connection's whole window drains in 20 ms, so a flood would never count |
| Congested once the queue has been long for some time | After a failover it has, and the hub is slow just when it must be fast |
| **Both, for different purposes** | Kept |

The desk measures the most that it has lately answered in 200 ms. Allowances apply once a backlog, with what has already left it, is as large as that. Covered vouchers are sorted only if the queue
itself is that long, since sorting can spare a provider no more than the queue's own time. The spare window may grow to what is answered in 25 ms. The speed is a fading maximum, so that a slow spell does not at once lower the bar.

The price is that a flood's first 200 ms are served by plain turns. A thread that answers under 5,000 a second keeps the old threshold, so the simulation's slow hubs say little about the new one, and the queue's own tests cover it.

**Measured.** In a hub that had fallen behind, `Backlog` was 3.5% of all CPU before, and its dearest function 1.7%. That function took 0.2% in a later run that nearly kept up.
It was not timed alone, and the collapse behind relays was not run again. [idle-time.md](idle-time.md) has it together with other changes.

## The retry horizon

16.8 million statements last 7 s at 2,500,000 a second. The default is now 52.4 million, which is 21 s. Pages were already allocated as statements came, so only the index is larger from the start: 32 MiB for 8.
The horizon in force comes from a `Terms` command, which precedes any voucher, so an old log replays as it did. The first leader with the new default proposes it, and each replica then rebuilds its index once.

A small hub still reaches 1.9 GB in the end: in three hours at 5,000 a second. A horizon that follows the rate would avoid that. But each change renumbers all statements on the deciding thread,
and would come just when the load rises. We did not build it.

## The pace of checkpoints

At 2,500,000 a second the log grows by 267 MB a second, and checkpoints are written at 134. **We guessed that they would fall ever further behind.** But a checkpoint writes each changed pair once, and 18 bytes for each statement,
which is 45 MB a second. For `hot-hub.toml` that is 210 MB of pairs and 2.4 s in all, in which the log grows by 630 MB (reckoned). A faster pace would only make checkpoints more frequent, so it is unchanged.
