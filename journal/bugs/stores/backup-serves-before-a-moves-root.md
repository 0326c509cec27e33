# After replicas have moved one at a time, an older backup can serve until a root is signed

State: fixed
Found by: the repair of [that bug](backup-outlasts-a-run-elsewhere.md)
Cost: that of [anchors](../../decisions/anchors-of-groups.md). A group with no running majority needs a quorum of validators to start.

**How it showed.** If most of a hub's replicas move one at a time while no root can be signed, and their former machines are then started on older copies, **those serve without the later receipts,** until a provider or relay that got one connects.

**The cause.** The root that a move seals is the only trace that it leaves outside the group. Until that is signed, the former machines, the ledger and the validators hold the same bytes as after a power cut with no move.

**Tried and undone.** To hold back a majority of moved folders until the root is signed. A planned move then stopped a hub whose ledger was away, against the promise that receipts need no ledger.
To hold back the former machines instead would stop every hub after a power cut, since they cannot tell the two apart. Remove a folder once it has moved.

**The fix.** A move no longer seals a root. The hub's [anchors](../../decisions/anchors-of-groups.md) leave the trace within 2 s, with no root and no ledger. If no quorum of validators was reachable from before the moves until the backups start, they are within [the limit of restored machines](../replicas/hub-restored-with-its-machines.md).

**The test.** `test_a_backup_from_before_moves_in_turn_does_not_serve`.
