# Far below the cap, a member left one of two parallel payments pending

State: fixed
Found by: a run of the interop tests on a busy machine
Cost: A payment may ask the holder more than once.

The hub took a step, and the gateway answered `settlement_pending` at once. The wallet paid again at another instance, and the step became credit 5 s later. No money was lost.

A member whose allowance was too small asked the holder once. Its report did not yet show a parallel payment, which then used a part of what was granted, and the member took that for the cap. It now asks again for as long as its limit rises.

The test is `a_members_parallel_payments_are_all_served_far_below_the_cap`. With equal prices it passed without the fix, since the second payment must be the larger one.
