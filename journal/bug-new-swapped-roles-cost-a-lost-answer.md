# If a holder and its member swap roles, a payment whose answer was lost can get no credit

State: open
Found by: a tester of the operator's procedures

An answer was lost, and both instances were stopped. After `forget-store` the member held the count and the holder joined it. The hub was frozen, so it could not repeat the receipt. The payer had paid 500, and had work or credit for 250.

A new count takes all earlier earnings as spent. Only the old count can say which part of them no instance had taken, and its store drops it when it joins.

Test, expected to fail: the scenario `test_a_lost_answer_keeps_its_credit_when_the_instances_swap_roles`.
