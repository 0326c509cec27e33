# No wallet repeats a `POST` that learns a price

State: open
Symptom: A wallet's first request at a path, which learns the price, fails uncharged if its gateway is being replaced, unless it is a `GET` or `HEAD`. It waits if that gateway hangs, as does an answer that has begun.
Found by: an independent test of the clients

Only an order gives a request an id, by which the store runs it once. A wallet's first request at a path has none, since the route may be free. [A read is repeated](lost-read-is-not-repeated.md), but a free `POST` could run twice.

`Meterline-Copy` is most of a cure, since a gateway never passes such a request on unpaid. The wallet would first have to learn that the origin is a gateway, as any other server ignores that header.
It would also have to keep the first response, which may be a free route's own 503, and all its transports keep only the last. That was not built.

An answer that has begun cannot move to another instance, and wallets do not probe during one. `tests/promises/excuses.py` leaves both waits out of the 10 s.

Test, expected to fail: `test_a_post_that_learns_a_price_outlasts_a_lost_instance`.
