# A call inside a hung instance waits for the whole fault

State: open
Symptom: A call that reaches a hung instance waits until that one goes on or a timeout ends the request, although another instance could serve it.
Found by: a search of the project's own records

A load balancer cannot take a request back, and a wallet cannot tell silence from slow work. `tests/promises/excuses.py` leaves that time out of the 10 s.

The likeliest fix is for wallets to repeat a silent request on a new connection, with the next `seq`. It has not been tried.

Test, expected to fail: `test_a_call_that_reaches_a_hung_instance_is_served_by_another_within_10_s`.
