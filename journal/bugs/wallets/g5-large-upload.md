# A large upload never learned its price, so it could not be paid for

State: fixed
Found by: the review of the gateway
Cost: A connection that the server closes keeps its place until its peer closes too, or is silent for 2 s, and for at most 60 s. It can be evicted meanwhile.

With a body of 20 MB, the TypeScript wallet failed with `EPIPE` and the asyncio one with `ReadError`.

The gateway answered 402 and closed with the body unread. The kernel then reset the connection, and the client lost the 402. The server now shuts its side down and discards what still arrives before it closes, as nginx does.

The test is `test_a_large_upload_is_told_its_price` in `tests/attacks/gateway`.
