# `forget-store` after a hub's death took away the credit of a lost answer

State: fixed
Found by: a tester of the operator's procedures
Cost: The store's format changed.

One member had a lost answer whose step was in the frozen root. Another member's last sale was not in that root. After `forget-store`, the lost answer got nothing.

A new count gives lost answers the part of its first root that the old count cannot account for. It set all the members' takings against that root, including those that came after it. It now keeps them by epoch until it has read the root, and leaves the later ones out.

Test: the scenario `test_a_lost_answer_keeps_its_credit_through_forget_store_at_a_dead_hub`.
