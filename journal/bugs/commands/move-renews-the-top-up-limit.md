# A move renewed the limit of `accounts top-up`, even for an agent that was cut off

State: fixed
Found by: an independent test of the commands
Cost: A signer's accounts share one limit. Money that 0.2.0 has moved counts twice.

A signer took 3,900,000 under a limit of 2,000,000. The command counted one account's deposits and requests, and a move opened an account with no history.

It now sums the deposits of all the signer's accounts, less what [the record of a move](../../decisions/record-of-a-move.md) shows as carried between them. The ledger passes a cut-off on to the new account.

Tests: `test_a_move_renews_no_limit` and `a_withdrawal_ends_top_ups_also_after_a_move`.
