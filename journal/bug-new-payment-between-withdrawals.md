# A payment between two overlapping withdrawals shifts its amount from one report to the other

State: open
Found by: the repair of withdrawals that reported too much

A payer asked for more than its 1,000,000, deposited 500,000, paid 100,000 and asked for the rest, all before the next root. The two commands reported 900,000 and 500,000, and the hub had released 1,000,000 and 400,000. The sum is right, and so is the money.

[`withdraw` finds its part](bug-new-withdrawals-report-too-much.md) by replaying the account's deposits and requests against the root. No root says when a payment was made. Two fixes were built, and the second leaves this case.

What is left to try is for the hub to record what it released for each request, or for both commands to report the shared payout as shared.

`test_a_payment_between_two_withdrawals_does_not_change_their_reports` in `tests/scenarios/test_payer_commands.py` shows it.
