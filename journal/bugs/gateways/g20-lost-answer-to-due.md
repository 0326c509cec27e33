# If the reply to a `due` payment was lost, the call was charged and its answer was gone

State: fixed
Found by: the review of the gateway
Cost: Such answers stay in memory for `payment_timeout_s` more, up to 256 MiB in all.

One reset connection left a payer with 410 `answer_expired` and a charge of 10,059.

The gateway gave a held answer out once. It now keeps it, and gives it again for a fresh payment by the same signer, which is what a wallet's retry comes to. That payment is credit.

The test is `test_an_answer_that_was_paid_for_is_still_there_for_the_retry` in `tests/attacks/gateway`. `an_answer_is_released_only_when_its_reported_cost_is_paid` expected the 410, and now expects it only for another signer.
