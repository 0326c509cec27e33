# `withdraw` said "Withdrew 0" while it collected 1,000,000 for an earlier request

State: fixed
Found by: a tester of the fixes
Cost: The JSON report has one more field, `account_paid`.

A `withdraw` was interrupted after its request, and was run again. The second run paid out the whole deposit, and reported 0 with success. No money was lost.

Since [each withdrawal reports its own part](withdrawals-report-too-much.md), nobody reported the part of a request whose command had ended. The command now also says what the account paid out in all.

The test is the scenario `test_a_second_withdrawal_reports_what_it_collects_for_the_first`.
