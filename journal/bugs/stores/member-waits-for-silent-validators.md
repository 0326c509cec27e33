# A member refused payments for 18 s after its holder was back, if no validator answered

State: fixed
Found by: the check of the promises
Cost: None.

All validators were paused, and a member was restarted just before its holder. Its one task for the hub waited 20 s for a proof before it asked for an allowance again.

A member that has missed its holder now asks in a task of its own, as soon as the holder answers.

Test: the scenario `test_a_member_that_restarts_before_its_holder_needs_no_validator`.
