# A call that cost just its ceiling paid for no answer after a short step of 1

State: fixed
Found by: a developer, by reading
Cost: That one unit is not credit for other calls until its call has paid again, or for `payment_timeout_s`.

A call worth 3,000 under a ceiling of 3,000 was charged 1,000, and failed as `over_ceiling`. Its first step of 1 had come up short, and another call had spent that unit as credit. [The earlier fix](short-step-passes-the-ceiling.md) avoids only larger steps.

A gateway now keeps a short step of 1 for the model call that its payment names, and adds it to that call's funds when it pays again. So all that counts towards the ceiling pays for the call. The unit is ordinary credit again after `payment_timeout_s` or a restart, or if 65,536 others are kept.

The test is the second case of the scenario `test_a_first_payment_that_counts_on_credit_leaves_room_for_its_call`.
