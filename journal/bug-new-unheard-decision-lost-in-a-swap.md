# If a member is killed before it hears a decision, and the count then moves, that payment gets no credit

State: open
Found by: a tester of the keeper

An answer was lost at a member, and the hub was frozen. The holder decided that the step was owed, and the member was killed in the second before it would have heard so. After `forget-store --lost` the two swapped roles. The payer had paid 500, and had work or credit for 250.
If they keep their roles, the payer gets its credit. So start a killed member under its old holder before you move the count.

The holder adds a decided step to its own takings, so [its handover](bug-new-swapped-roles-cost-a-lost-answer.md) says that the step is accounted for. Its decisions are not handed over, and the new holder decides again, with no earnings left to give.

No fix was built. The old holder cannot just leave such steps out of the handover, since it does not know whether the member has heard, and a step could then be given twice.
A fix that is left to try sends the decisions with the handover, which changes the protocol between instances.

Test, expected to fail: the scenario `test_a_decision_that_its_member_never_heard_outlasts_a_swap`. It is skipped if the member hears before it is killed.
