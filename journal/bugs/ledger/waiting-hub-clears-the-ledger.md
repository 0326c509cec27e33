# A restored ledger served while its validators knew better

State: fixed
Found by: an independent test of restored machines
Cost: a rebooted ledger waits up to 1.5 s for a silent validator.

**How it showed.** A restored ledger started while its hub waited at the restart barrier. It served a balance of 0 for a confirmed 90,000.

**The cause.** The ledger asked only hubs, and one that has not replayed its log names an old block.

**The fix.** It also asks the validators. If those have restarted too, [the open bug](../replicas/hub-restored-with-its-machines.md) remains.

**The test.** `test_validators_hold_back_a_restored_ledger_whose_hub_cannot`.
