# A rebooted hub waited for the ledger although it reached all its validators

State: fixed
Found by: an independent test of restored machines
Cost: validators that have truly lost a signed root can agree to a hub that has lost it too, as the ledger already could.

**How it showed.** Two validators had crashed since the newest root. The hub then rebooted while the ledger was away, and did not serve.

**The cause.** A validator counts as faulty from its start until the next root, and the hub took no assent from such a one.

**The fix.** Its assent counts. It has read the ledger since it started, so it knows all that the ledger would have said then, and it knows what it has signed since.

**The test.** `test_validators_that_have_crashed_still_speak_for_a_rebooted_hub`. One row of `the_ledger_or_a_quorum_must_agree_and_one_validator_cannot_object` demanded the wait, and was replaced by three.
