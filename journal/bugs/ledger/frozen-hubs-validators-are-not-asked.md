# A restored ledger asks nobody once all its hubs are frozen

State: fixed
Found by: an independent test of the core
Cost: after a reboot the ledger also waits up to 1.5 s for a frozen hub's validators, and a lying quorum of those can hold it back.

**How it showed.** The only hub was frozen, and the ledger's machine was restored. It served at once, without a confirmed transfer, although all four validators ran.

**The cause.** It left out frozen hubs, and with them their validators, which go on reading blocks.

**The fix.** It asks those validators too. It still takes no word from a frozen hub, whose key may be stolen.

**The test.** `test_the_validators_of_a_frozen_hub_hold_back_a_restored_ledger`.
