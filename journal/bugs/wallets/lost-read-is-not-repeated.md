# A wallet's first `GET` failed if its gateway was being replaced

State: fixed
Found by: a review of [an open entry](unpaid-request-is-not-repeated.md)
Cost: At an origin where the wallet may pay, a free route's own 502, 503 or 504 to a `GET` or `HEAD` comes after five tries and 2.5 s.

We had argued that to repeat a `GET` would hold such an error back for a minute. But a load balancer needs only a few tries to reach another instance, and an MCP listing already had those.

All three wallets now give them to `GET` and `HEAD` too. As for a paid request, a refused connection and the caller's timeout end the call at once.

Tests: `test_the_request_that_learns_a_price_outlasts_a_lost_instance` and `test_a_read_that_learns_a_price_is_repeated_but_not_for_long`.
