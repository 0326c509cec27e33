# A prompt that took over 3 s to upload could not be paid for beside other calls, and stalled them

State: fixed
Found by: the review of the gateway
Cost: If a prompt that took over a second to arrive is refused, its step is credit, where it used to cost nothing.

A prompt of 4 MB at 1 MB a second used up its five tries beside five small calls a second, and those waited up to 3 s.

The gateway read a whole prompt before it submitted the voucher. The wallet's later vouchers wait only 3 s for it, and were then signed again in its place. If a prompt needs more than a second, the gateway now takes its payment meanwhile.

The tests are `test_a_prompt_that_takes_four_seconds_to_upload_is_served_beside_other_calls` and `test_a_slow_prompt_that_is_refused_leaves_its_payment_as_credit` in `tests/attacks/gateway`.
