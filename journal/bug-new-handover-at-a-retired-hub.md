# If a count that began after a hub was retired moves to another store, a lost answer at that hub gets no credit

State: open
Found by: a tester of the keeper

A member with a lost answer stayed away until its hub was retired. The holder began a new count in its own store, and after a second `forget-store` the two swapped roles. The payer had paid 500, and had work or credit for 250.

The cause was found by reading. A new count reads no root at a retired hub, and a count that has read none [hands over](bug-new-swapped-roles-cost-a-lost-answer.md) that all earnings are accounted for. It ignores what the count before it could not account for.

No fix was built. A fix that is left to try hands that over instead.

Test, expected to fail: the scenario `test_a_lost_answer_at_a_retired_hub_outlasts_a_new_count_and_a_swap`.
