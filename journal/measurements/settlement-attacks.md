# What attacking certified roots found

A reviewer who had not built the second design of settlement read its code, played the old attacks in their new forms
([the suite](../../tests/attacks/settlement/README.md)), and followed docs/operations.md on loopback with a real Prometheus.
No attack took or locked money. But **one validator of four could stop an honest hub's roots, in three ways.** A hub with no root for a day is frozen.
The model could see none of them, because it has no time and no queues. The lying validator of the tests lied only to the hub, and never used its key on the ledger.

| Attack | Result | Fix | Also considered |
|---|---|---|---|
| It re-registers its address in every block | The hub restarted its tasks for all validators each time. A root whose offer takes 4 s never landed in 20 blocks | Only that validator's task restarts | A higher fee or a notice period for addresses would only have set a price on it |
| It opens 1,500 connections to the ledger's listener for hubs, and sends costly junk. Any hub's hot key can do the same | Roots landed 4 to 13 blocks after their `seen`, instead of 1 | A key may hold 16 connections there. Roots land after 1 block again | Accepting only roots there does not help, since a false root can carry 64 signatures |
| It refills a peer with one old root at a time | It counted as helpful, so it was asked first for ever, and could keep that peer out of every quorum | A refill that leaves the validator behind moves on to the next peer | Always taking turns would make a third of all refills wait for a dead or stalling peer |

The timings are from a shared machine with a load of about 90 on 32 cores.

The end of a hub's life had smaller faults. All came from two rules that the clients had not taken in: anyone may send a payout, and validators forget a hub whose pool is empty.

- `move` deposited only what its own transaction had paid. If `wind-up` or a stranger came first, that was nothing.
- After a wind-up, `move` and `exit` failed for want of a proof, and so did `statement`, for every provider and for good.
- `move` waited for ever at a hub that was dead but not frozen.

The alert `GroupNotServing` also paged for ever for healthy validators, since they have no metric `serving`.
