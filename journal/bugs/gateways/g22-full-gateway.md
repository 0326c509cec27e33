# A full gateway cut off paid requests, and kept their price

State: fixed
Found by: the review of the gateway
Cost: A signer with more than eight paid requests open gets 503 and credit while half of `max_connections` are taken. Before, those requests ran unless the gateway was full.

Of 12 paid requests at a full gateway 11 were served, and there was no credit.

A request that got no place ran without protection, and its eviction looked like a hang-up. Such a request, or model call, is now refused with `gateway_busy` before the API sees it, and its payment is credit. All work that has begun is protected.

The test is `test_a_full_gateway_serves_each_paid_request_or_gives_credit` in `tests/attacks/gateway`.
