# After `forget-store`, a member's replaced files could sell again

State: fixed
Found by: a tester of the operator's procedures
Cost: The store's format changed.

A backup had replaced a member whose old files still ran on another machine. After `forget-store` those joined first, and spent credit bought work again. When the real copy came back, the count called a sound root short, and both gateways refused payments.

A new count forgot which copy of each member was in use. It now inherits that.

Test: the scenario `test_a_replaced_member_stays_replaced_after_forget_store`.
