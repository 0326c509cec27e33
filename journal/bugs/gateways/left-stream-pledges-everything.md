# After one stream that its payer left, a lost answer cost its whole price

State: fixed
Found by: an independent test of the gateway
Cost: None.

A payer left a stream of which it had prepaid the usual tenth. All of that payment was pledged, so when an API later reset an answer, nothing was left to pledge for the refund.

The rule allows unpaid work of ten times the pledge. It pledged as if the server had written as much as the call allowed, although the report shows what it did write. Now a tenth of that work is pledged. That also holds for a reader that leaves while its wallet is paying.

A stream that is left and runs to its limit still uses up the whole allowance, which is [the bound on unpaid work](unpaid-work.md).

The test is `test_a_stream_that_was_left_does_not_make_a_later_lost_answer_cost_its_price`.
