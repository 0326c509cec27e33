# A change of the hot key made a cut-off tool's result free

State: fixed
Found by: an independent test of the gateway
Cost: The payer of such a call gets an error, and must call again.

[A call's ticket](resumed-result-is-free.md) is sealed with a key that comes from the hot key. A gateway with the next one ignored it, and let the result pass.

The seal only keeps a payer from having another's call charged. So a ticket without it now charges nothing, but its response is [withheld](retry-frees-a-resumed-result.md) if its call is unpaid.

The test is `test_a_response_that_can_no_longer_be_charged_is_withheld_from_a_resumed_stream`.
