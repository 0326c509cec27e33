# After the count had moved, a replay took another payer's credit while a member had yet to join

State: fixed
Found by: a tester of the keeper
Cost: The tallies go in the new message of version 6 between instances. A store also records its former names, in format 10.

Three instances were stopped with two answers lost, one for a new step and one for a replay of a step that the third instance had served. After `forget-store` the first two swapped roles, and the third joined 30 s later. The hub was frozen. The replay got 250 as credit, and the payer of the new step got nothing.

**The cause.** [The handover](swapped-roles-cost-a-lost-answer.md) says how much of the earnings no instance had taken. The tallies that the old holder had saved for its members were not handed over, so the new holder decided without knowing what the third had sold.

**The fix.** The old holder now sends those tallies first, along with [its decisions](unheard-decision-lost-in-a-swap.md). The new holder merges them as it does a member's late tally.
It leaves out the tally of its own store. A holder's backup takes a new name, so it remembers its former names and leaves out their tallies too. Its old steps would otherwise count twice, and those payers would get no credit.

**The limits** are those of [a lost store](replay-of-a-step-that-the-holder-never-saw.md). Until a store joins, nothing is known of what it took after its last tally. Until the old holder joins, nothing is known of its tallies either, so by the code a replay can then take the credit for an answer that was lost under the new count.

Tests: the scenarios `test_a_member_that_joins_a_little_later_does_not_let_a_replay_take_credit` and `test_a_restored_holder_is_not_handed_a_tally_of_its_own_steps`.
