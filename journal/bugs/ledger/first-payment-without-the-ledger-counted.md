# The check of the promises demanded that a new store find a hub without the ledger

State: fixed
Found by: a tester, in the longest waits of the end-to-end check
Cost: None in the system. The check excuses a gateway that has no ledger at a hub where its store has yet to take a payment.

In one run the whole ledger was paused 2.5 s after a gateway had started on an empty folder, and its first payments waited 16 s. Only another fault's excuse kept line `B9` from breaking. Every store is also new when a run begins, and the ledger can be paused a second later.
So `tests/promises/run --only ledger_away,lose_folder --seconds 50 --seed 830821` broke that line, with waits of up to 18 s, and any run on a slow machine could.

The check was wrong. The row of `docs/providers.md` that is the source of `G7` says, and said when the list was frozen, that a gateway needs the ledger to find a hub for the first time. Only the ledger has the hub's key, and the root at which a new store's count begins (`K1`).

A gateway is now excused while it has no ledger, but only at a hub where its store had taken no payment when the ledger went. It has the usual 10 s from the ledger's return. Every other gateway is held to the 10 s throughout. That now includes one that alone is cut off from the ledger, which used to be excused.

`OutagesAreShort` in `tests/promises/samples.py` has a wait on each side of these limits. The old check fails the case of the new store, and passes the other two. The record of the seed above holds under the new check.
