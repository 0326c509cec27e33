# After a refused promotion and a power cut, the voters wait for a dead learner

State: fixed
Found by: an independent test of the core
Cost: none

**How it showed.** A learner died during `member promote`, which was refused. After a power cut, three voters with current disks waited for that learner.

**The cause.** A promotion has two steps, and the barrier waits for a member from the first on. If the second was refused, the first stayed.

**The fix.** The first step is undone before the refusal is reported. If that fails, or a removal stops between its two steps, the command exits with 3 and must be repeated.

**The test.** `nobody_waits_for_a_learner_that_died_halfway_through_its_promotion`.
