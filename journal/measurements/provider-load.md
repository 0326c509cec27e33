# A provider's speed, through its real path

[The store](../decisions/provider-store.md) had been measured alone, with made-up receipts in runs of eight. `provider_load` now measures a `Keeper` against real hubs, and `watchers_load` what watchers cost others.
[earlier-figures.md](earlier-figures.md#a-provider) has the figures.

## The limit was the start, and not the store

The first run at 300,000 a second kept 205,747, with only 4 of 8 cores busy, and one payment took the whole 44 s. The next, on a quiet machine, had a voucher refused as early.

We found a likely cause by reading, and have no profile of it. A hub's first payments wait for its first count. They waited on a fair lock, and were then handed that lock one at a time, while later payments no longer needed it and overtook them.
They are now woken together. After that, on a machine with a load of about 50, one run of three kept the rate, and two still ended with a voucher refused as early. We did not find out why. Such a refusal costs nothing, and a wallet signs again.
The benchmark now has each hub counted before it starts, so **a cold start at the full rate is not shown to work.**

We expected to have to change the store to reach 500 bytes, and did not. A link puts all that has gathered for a hub into one frame, so a busy provider's receipts come in runs by themselves.

With a gateway's records as well, one run at the same rate overflowed its link to the busiest hub, and we have not profiled that. So the aim is met by the library, and not yet by a gateway.
We have not traced the p99 of 200 to 350 ms either, and no run was longer than 30 s.

## Work for each root

A root that pays in full is checked by one leaf, and touches two records of under 1,200 bytes together. A test checks that they do not grow over 20,000 roots. Receipts are read only if a root is short or late.

## Watchers

A store has two threads, and our machine allows 32,768 in all, so it cannot run 40,000. We measured 3,000 watchers at one hub, and 500 at forty.

The ledger is the closer limit, because a watcher looks up each hub once for each root. A watcher whose exposure is far below its cap could skip most roots. That [came later](../decisions/quiet-watchers.md), and the benchmark then replaced `watchers_load`.
