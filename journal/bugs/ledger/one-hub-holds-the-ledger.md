# One hub's word holds back a sound ledger

State: fixed
Found by: an independent test of restored machines
Cost: that of [anchors](../../decisions/anchors-of-groups.md). A group with no running majority needs a quorum of validators to start.

**How it showed.** A hub overstated `next_block`. After any reboot the ledger then waited for its operator, and no provider of any hub could claim.

**The cause.** [The check for restored machines](../replicas/hub-restored-with-its-machines.md) took the highest figure of any hub. Blocks are not signed, so no hub can prove its figure.

**The fix.** The ledger asks no hub. It asks validators for [anchors](../../decisions/anchors-of-groups.md) that it has signed itself, and they answer from their stores.

**The tests.** `test_no_anchor_can_be_invented` and `test_a_whole_fleet_needs_no_operator_after_power_cuts`.
