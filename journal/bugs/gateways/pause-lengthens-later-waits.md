# One pause of the gateway lengthened all of a stream's later waits for money

State: fixed
Found by: a tester of the gateway's fixes, by reading
Cost: None.

A gateway with a payment timeout of 1 s was paused for 10 s. A stream that later asked for money in vain kept its server working for 11 s.

[Time in which the gateway is paused](paused-gateway-drops-answers.md) is not the payer's time to pay, but a stream took all such time since its start off every wait. It now leaves out only as much as can have fallen after the wait began.

The test is `test_a_pause_of_the_gateway_does_not_lengthen_a_later_wait` in `tests/attacks/gateway`.
