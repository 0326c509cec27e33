# A key from a clock that is ahead names no call

State: open
Symptom: If an `Idempotency-Key` was made on a clock that is over a minute ahead of the SDK's, each retry is **charged again.**
Found by: an independent test of the clients

No server starts an id that far ahead, so the SDKs take such a key for none, and say nothing. The call should fail uncharged, as it does [when all of a name's ids have expired](bug-new-named-call-takes-a-random-id.md). That has not been tried.

Test, expected to fail: `test_a_key_from_a_clock_that_is_ahead_is_paid_for_at_most_once`.
