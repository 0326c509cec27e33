# After the count has moved, a replay can take another payer's credit while some instance has yet to join

State: open
Found by: a tester of the keeper

Three instances were stopped with two answers lost, one for a new step and one for a replay of a step that the third instance had served. After `forget-store` the first two swapped roles, and the third joined 30 s later. The hub was frozen. The replay got 250 as credit, and the payer of the new step got nothing.

[The handover](bug-new-swapped-roles-cost-a-lost-answer.md) says how much of the earnings no instance had taken. The tallies that the old holder had saved for its members are not handed over, so the new holder decides without knowing what the third had sold.
By the code, nothing is given before the handover, so it should help to start the old holder last. That was not run.

No fix was built. A fix that is left to try sends the saved tallies with the handover, along with [the decisions](bug-new-unheard-decision-lost-in-a-swap.md), which changes the protocol between instances.

Test, expected to fail: the scenario `test_a_member_that_joins_a_little_later_does_not_let_a_replay_take_credit`.
