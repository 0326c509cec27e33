# Two lying validators hold back a rebooted hub

State: fixed
Found by: an independent test of restored machines
Cost: that of [anchors](../../decisions/anchors-of-groups.md). A group with no running majority needs a quorum of validators to start.

**How it showed.** After most of a hub's machines restart, two validators of four that name a root which does not exist make it wait for `member adopt`.

[The check for restored machines](../replicas/hub-restored-with-its-machines.md) believes them over the ledger, since a signed root may not have landed. Without that, a restored hub [loses receipts](ledger-outruns-the-validators.md), which is worse.

**The fix.** A hub asks only for [anchors](../../decisions/anchors-of-groups.md) that it has signed itself. Two silent validators still delay a start.

**The test.** `test_no_anchor_can_be_invented`.
