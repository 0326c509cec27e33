# A payer that retried a tool's call could then fetch its result unpaid

State: fixed
Found by: an independent test of the gateway
Cost: Each event of a resumed stream is held until it is whole, and a response waits for the store. The row of a call that was cut off uncharged is kept for a day.

A retry [makes a cut-off call's charge final](charge-rises-after-its-retry.md). The [late charge for a resumed result](resumed-result-is-free.md) then failed, as it did if the payer had spent its credit, but the result had left by then.

The charge now comes first. If it cannot be made, the client gets an error in place of the response, and pays nothing. A call that the store has forgotten counts as paid, since a polled tool may run for hours. So an unpaid one is remembered for a day.

The test is `test_a_response_that_can_no_longer_be_charged_is_withheld_from_a_resumed_stream`.
