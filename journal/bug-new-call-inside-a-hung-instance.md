# A call inside a hung instance waits for the whole fault

State: open
Symptom: A call that reaches a hung instance waits until that one goes on or a timeout ends the request, although another instance could serve it.
Found by: a search of the project's own records

A load balancer cannot take a request back, and a wallet cannot tell silence from slow work. `tests/promises/excuses.py` leaves that time out of the 10 s.

We tried a transport that sends the same order again on a new connection after 5 s of silence, and takes the first answer. With it the test below passed, after a wait of 5.0 s. It is not in the wallets, for these reasons:

- It helps only a call that the hung instance has not begun. Behind `deploy/nginx.conf`, which checks the instance before each request, there are few of those. A call that has begun must not run again.
- Every call of over 5 s, such as most to a model, would be sent twice.
- A `POST` to a route that has become free would run twice with no fault, unless the gateway learnt to refuse copies there.
- Python's blocking transport would need a thread for each call.

A whole fix would also ask about a call that has begun, with no body, until its instance's lease ends and the call is closed uncharged. That has not been built.

Test, expected to fail: `test_a_call_that_reaches_a_hung_instance_is_served_by_another_within_10_s`.
