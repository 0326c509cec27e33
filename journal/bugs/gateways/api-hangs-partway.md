# A payer that gave up on an API which hung partway through its answer was charged

State: fixed
Found by: a tester of the gateway and the SDKs
Cost: None.

An API sent half of a body and hung. The payer gave up, and after `upstream_timeout_s` it was charged.

After a hang-up, silence earned the price of any answer that had begun. It no longer does if the API named a length that it has not reached. An answer of unknown length is still charged, since it may be a feed that has no news, and every payer leaves a feed by hanging up.

The test is `test_a_payer_that_gives_up_on_an_api_that_hangs_partway_has_credit` in `tests/attacks/gateway`.
