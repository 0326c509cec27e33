# The proxies of the check of the promises split every group at once when a long cut ended

State: fixed
Found by: the end-to-end check of the promises, with seed 764517
Cost: None in the system. The check runs 18 small processes in place of one.

Line `B9` broke with a wait of 12.8 s, on four cores of which the host stole 46%. Both hubs and the ledger lost their leaders within 0.1 s of each other, just as two cuts of 12 s ended, and had none for about 10 s.

The harness was wrong. One Python process carried every link of every group, through asyncio's streams. On such a host it was running or waiting for a core 85% of the time before any fault.
During a long cut it accepted several hundred connections that their callers had given up, and it dialled them all when the cut ended. The heartbeats of every group waited behind them.
Each lost leader made its clients dial again, through the same process. So the check delayed all links at once, which no lane had dealt and which `B9` does not cover.

Each node's proxies now have a process of their own, without asyncio, as in [the independent check](../../measurements/independent-check-on-a-slow-host.md). No limit, fault, load, seed or excuse changed.
A node still gets all the held bytes and abandoned connections when its cut ends. A cut now holds back a reset too, which the old proxy passed on.

`tests/promises/run --seed 5 --only cut_off --seconds 70` shows the difference in the replicas' logs. With the old proxy, a group that had no fault lost its leader 9 times, and 3 of those came after the last fault, in the burst of commands that reads the books.
With the new one it happened 0 times, with the same program and about the same stolen time. A probe saw no slow sync during the first run, which rules out the disk there.
That run's longest wait was only 3.3 s, so the loss of all leaders was reproduced, and its length was not. The record of seed 764517 has no such probe.
