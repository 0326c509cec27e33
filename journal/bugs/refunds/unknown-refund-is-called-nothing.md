# `refund` said "Nothing to refund" while it could not know

State: fixed
Found by: a review of [a fix](restored-credit-of-a-moved-payer.md)
Cost: none

Restored credit goes back only once the store has learnt the totals of the accounts that paid it. If such an account's hub was away, that step failed in silence, and the command exited with 0.

Now the rules are told that some accounts are unknown. If the refund depends on them, the order stays unused and gets `meterline_busy`, and the command exits with 3. Its other message no longer guesses why credit stays.

A restored backup now keeps its pairs, so only converted or repaired credit meets this. Tests: `a_refund_is_unknown_while_the_accounts_that_paid_its_credit_are` and `test_a_refund_waits_while_the_hub_that_its_credit_came_from_is_away`.
