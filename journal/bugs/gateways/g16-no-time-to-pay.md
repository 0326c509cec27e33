# At a busy gateway, a stream that waited for its server was ended with no time to pay

State: fixed
Found by: the review of the gateway
Cost: None.

A stream whose server was silent for half of `payment_timeout_s` got `payment_timeout` and no text, in the same tick in which it was asked for money.

Its debt was dated back by half of the usual timeout, and judged by the shortened one. The shortened timeout now runs from the request for money. The usual one, which bounds unpaid work, still runs from the event.

The test is `test_a_silent_stream_at_a_busy_gateway_has_time_to_pay` in `tests/attacks/gateway`.
