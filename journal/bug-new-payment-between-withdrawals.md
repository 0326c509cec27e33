# A payment between two overlapping withdrawals shifted its amount from one report to the other

State: fixed
Found by: the repair of withdrawals that reported too much
Cost: `paid` is `null` in the report of a withdrawal whose part is not certain. `account_paid` and `collected` replace `for_other_requests`. The library's `withdraw` returns a `Withdrawal` with the same three figures.

A payer asked for more than its 1,000,000, deposited 500,000, paid 100,000 and asked for the rest, all before the next root. The two commands reported 900,000 and 500,000, and the hub had released 1,000,000 and 400,000.

[`withdraw` found its part](bug-new-withdrawals-report-too-much.md) by replaying the account's deposits and requests against the root. No root says when a payment was made, so that was a guess. The library's plain `withdraw` reported a shared payout as its own.

The replay is gone. A withdrawal gives its own part when the roots prove it: the account still has money from before the request, so the request was met in full, or no other request lies between the roots before and after it.
Otherwise it says that the payout may be shared. It always gives what the account paid meanwhile, and what its own transaction paid, which no other command reports too.

The hub could record what it released for each request. That needs more replicated state and a new query, and the answer would be only the hub's word, so it was not built.

Tests: `a_withdrawal_reports_only_a_part_that_is_certain`, and the scenario `test_a_payment_between_two_withdrawals_does_not_change_their_reports`.
