# A killed `accept` with no `--request` refused its repeat

State: fixed
Found by: a review of the documented limits
Cost: With no `--request`, `accept` syncs its store twice more, and leaves a small record for a day. A refusal reads all the attempts that the store remembers.

The payer was charged, nobody was told, and a repeat of the command was refused as a replay. That repeat looks like a second request with the same voucher, which must not buy work again.

The store now notes that an attempt's verdict is owed before its voucher leaves, and a run claims that verdict just before it prints. A run that is refused looks for owed verdicts with its voucher and price, fetches their receipts at a price of 0, and claims one.
One claim wins, so nobody need know whether the first run is dead or slow. If it was slow, it is the one that says "replay". A run that prints "unknown" claims its verdict too, for the `--attempt` that it advises.

One attempt for all runs, as [`--request`](interrupted-accept.md) has, would have been shorter. But a hub repeats a receipt to its attempt, so a new or restored store would have called a spent voucher paid. For that reason the record's name includes the store's.

[The instant of printing](accept-killed-as-it-prints.md) is still open. The tests are in `tests/scenarios/test_killed_accept.py`.

[One door](../../decisions/one-door.md) has since replaced some of the code and tests that this entry names.
