# If a count that began after a hub was retired moved to another store, a lost answer at that hub got no credit

State: fixed
Found by: a tester of the keeper
Cost: None is known.

A member with a lost answer stayed away until its hub was retired. The holder began a new count in its own store, and after a second `forget-store` the two swapped roles. The payer had paid 500, and had work or credit for 250.

The cause was found by reading. A new count reads no root at a retired hub, and a count that had read none [handed over](swapped-roles-cost-a-lost-answer.md) that all earnings were accounted for. It ignored what the count before it could not account for.

It now hands over what that earlier count knew, unless another store held the count in between.

Test: the scenario `test_a_lost_answer_at_a_retired_hub_outlasts_a_new_count_and_a_swap`.
