# A short step of 1 was left out of a payer's credit for 60 s, whatever the gateway's payment timeout

State: fixed
Found by: the end-to-end check of the promises, with seed 952471
Cost: None at the default timeout. With a shorter one, a call has that much less time to pay again before other calls can spend its short step.

Lines `G1` and `G6` broke by one unit. A call's step of 1 had come up short near the end of the load, and the call then failed for want of funds.
The check waits for `payment_timeout_s`, which is 20 there, before it reads each payer's credit. But [the gateway kept that step for its call](../wallets/short-step-of-one.md) for a fixed 60 s. Nothing was lost.

The step is now kept for `payment_timeout_s`, like everything else that waits for a call's next payment. The check is unchanged.

The test is the scenario `test_a_short_step_is_credit_once_the_payment_timeout_has_passed`.
