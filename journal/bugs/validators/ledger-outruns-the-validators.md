# A restored hub served before its starting validators could object

State: fixed
Found by: an independent test of restored machines
Cost: a rebooted hub waits up to 20 s if two of its four validators run but cannot read the ledger.

**How it showed.** All validators signed a root while the ledger was away. The hub was restored, and all were started, the ledger last. The hub served with 10 of 900,010.

**The cause.** The time for objections ran from the hub's start, and a validator answers only once it has read the ledger. So the ledger always answered first.

**The fix.** While enough validators to overturn the result have not answered, the time runs from the agreement. It is 20 s if they have said that they are starting. Validators that are down are still passed over, which is part of [an open bug](../replicas/hub-restored-with-its-machines.md).

**The test.** `test_a_restored_hub_waits_for_validators_that_start_with_the_ledger`.
