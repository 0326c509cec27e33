# A running call's payment is turned away at the bound on undecided payments

State: open
Symptom: While an account has 2,048 undecided payments, as when its hub stalls under load, a running stream's next payment gets 503 and must be sent again.
Found by: a search of the project's own records

New calls and running ones share the same places. A running call [once had a spare one](eased-tests.md).

The likeliest fix is to restore that place. It has not been tried.

Test, expected to fail: `test_a_running_calls_payment_is_not_turned_away_at_the_bound`.
