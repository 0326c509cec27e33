# If a member was killed before it heard a decision, and the count then moved, that payment got no credit

State: fixed
Found by: a tester of the keeper
Cost: A former holder sends its decisions and its saved tallies before it joins the next count, in a new message of version 6 between instances.

An answer was lost at a member, and the hub was frozen. The holder decided that the step was owed, and the member was killed in the second before it would have heard so. After `forget-store --lost` the two swapped roles. The payer had paid 500, and had work or credit for 250.

**The cause.** The holder adds a decided step to its own takings, so [its handover](swapped-roles-cost-a-lost-answer.md) says that the step is accounted for. Its decisions were not handed over, and the new holder decided again, with no earnings left to give.

**The fix.** The old holder now sends its decisions before that handover, in parts of bounded size. The new holder saves those that it lacks, so a part may arrive twice, and a member that asks again gets the old answer.
To leave such steps out of the handover would not do: the old holder does not know whether the member has heard, and a step could then be given twice.

Tests: the scenario `test_a_decision_that_its_member_never_heard_outlasts_a_swap`, which is skipped if the member hears before it is killed, and the unit tests in `crates/keeper/src/recovery/handover.rs`.
