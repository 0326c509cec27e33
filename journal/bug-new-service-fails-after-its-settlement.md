# A call that fails behind a facilitator stays charged

State: open
Symptom: If a service behind a facilitator answers with an error, its payer is still charged. A gateway would leave the price as credit.
Found by: a search of the project's own records

The middleware settles before the work, and nothing tells the facilitator how the work went. A service that dies is [a case of the last bytes](bug-new-last-bytes-in-doubt.md), but one that answers 500 could say so.

The likeliest fix is for the plug-in to confirm or cancel after the work, and for an unconfirmed charge to become credit. It has not been tried.

Test, expected to fail: `test_a_call_that_fails_behind_a_facilitator_is_not_charged`.
