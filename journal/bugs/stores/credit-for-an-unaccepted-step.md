# After a lost store, a voucher that the hub never accepted got credit, and the provider gave more than it was paid

State: fixed
Found by: the check of the promises, with seed 967634
Cost: The store's format is 10, and the version between instances is 6. A store and a tally take 9 more bytes for each pair. In each round of recovery an instance reads the leaves of all pairs with open attempts. A lost answer now waits while the surplus that it needs may belong to such an attempt, so [a stream of replays can delay it](lost-answer-waits-for-a-replay.md). The effect on speed was not measured.

A gateway's store was lost. Later a payer sent a step of 65, whose outcome was inconclusive, and which the hub had never accepted. It became credit. Another payer's step of 94 was then in a root and not yet taken, and became credit too. The provider gave 65 more than it was paid.

Recovery has two bounds, and both were too high.

**The pair's gap** included all that the lost store had taken from that pair, for good. A store now remembers where each pair's lowest step began. A payment above that point is owed nothing of what lies below it.

**The surplus** included the steps of open attempts that the root held. Each instance now sends its open attempts with its tally, and their pairs' leaves. A payment stays undecided while it needs what those attempts can take. An attempt that is newer than the root holds nothing up, and neither does one whose pair has nothing left to take.
By reading, the surplus also included a step that was taken during the round and counted in a later root's epoch. That is now set aside in the same way.

What only a lost store knew is [still lost](replay-of-a-step-that-the-holder-never-saw.md): a voucher among its steps can get the credit of another payer's lost answer. The run that found the bug was not repeated step for step, since its timing cannot be.

Tests: `after_a_lost_store_a_replay_gets_nothing_of_another_payers_open_attempt` and `after_a_lost_store_a_voucher_that_was_never_accepted_gets_nothing_of_a_lost_answer`, which both failed before the fix, `a_lost_answer_does_not_wait_for_open_attempts_that_can_take_nothing_of_the_root`, and the unit tests of `recovery`.

[One door](../../decisions/one-door.md) has since replaced some of the code and tests that this entry names.
