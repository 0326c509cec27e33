# The chunked body of a `GET` was dropped, and the request was charged

State: fixed
Found by: the review of the gateway
Cost: None.

An API got the body of a `GET` that came with a length, and none if it came in chunks.

The gateway removes `Transfer-Encoding`, which concerns one connection, and hyper then takes a `GET` of unknown length to have no body. The gateway now sets that header again for every body of unknown length.

The test is `test_the_body_of_a_get_is_not_dropped` in `tests/attacks/gateway`.
