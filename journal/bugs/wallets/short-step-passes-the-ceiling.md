# A call within its ceiling failed as `over_ceiling` after a first payment that came up short

State: fixed
Found by: a tester of the clients by reading, and a tester of the gateway under parallel calls
Cost: If its calls could pass the ceiling, a wallet leaves up to one more first payment as credit at each origin.

A call worth 2,999 under a ceiling of 3,000 was charged 1,000 and got no answer. Its first step of 500 had counted on credit that another call then used. That step became credit, a third call spent it, and it still counted towards the first call's ceiling.

It must count, or a site could call every step short and take more than the ceiling. So a model call whose ceiling has no room for a short step and the call's highest possible cost now avoids one. It pays its whole first payment, until credit covers all of that and the step is 1. It does count on less credit if a budget or the deposit falls short of the whole. A short step then ends the call before any charge, unless the deposit is topped up at that moment. A short step of 1 needed [another fix](short-step-of-one.md).

The tests are the scenario `test_a_first_payment_that_counts_on_credit_leaves_room_for_its_call`, two cases in `sdk/wallet-cases.txt`, and `test_a_stream_that_could_pass_its_ceiling_can_spend_the_last_of_its_credit` in `tests/interop`.
