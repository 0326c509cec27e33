# A restart ends the grace of old prices

State: open
Symptom: A gateway that restarts just after a change of prices refuses, uncharged, a payment at the price that it had just named.
Found by: a search of the project's own records

The prices that a reload replaced are kept only in that process's memory.

The likeliest fix is to keep them in the store, where all instances would see them too. It has not been tried.

Test, expected to fail: `test_a_price_that_was_just_named_stays_good_through_a_restart`.
