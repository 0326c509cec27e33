# A member never joined a new count at a hub that it had retired, so its lost answer was never decided

State: fixed
Found by: a tester of the operator's procedures
Cost: None.

A lost answer waited for a member that had been killed. After the window, `forget-store --lost` gave that member up. The answer stayed undecided until its own instance was restarted.

Recovery waits until each instance that asks has joined the count, and a member never reported on a retired hub. It now does whenever it has a payment to ask about there.

Test: the scenario `test_a_member_joins_a_new_count_at_a_hub_that_it_has_retired`.
