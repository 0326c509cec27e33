# No wallet repeats the request that learns a price

State: open
Symptom: A wallet's first request at a path, which learns the price, fails uncharged if its gateway is being replaced. It waits if that gateway hangs, as does an answer that has begun.
Found by: an independent test of the clients

Only an order gives a request an id, by which the store runs it once. A wallet's first request at a path has none, since the route may be free. To repeat it could make a free `POST` twice, and to repeat only a `GET` would hold a free route's own 503 back for a minute.
The cure is a mark by which a gateway, or its load balancer, says that the API was not asked. That was not built.

An answer that has begun cannot move to another instance, and wallets do not probe during one. `tests/promises/excuses.py` leaves both waits out of the 10 s.

Test, expected to fail: `test_the_request_that_learns_a_price_outlasts_a_lost_instance`.
