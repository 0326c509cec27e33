# A transaction was reported as failed and then executed, so a retry paid twice

State: fixed
Found by: the review of the ledger, settlement and validators
Cost: There is one new command, `meterline resend`, and `withdraw`, `move` and `hub wind-up` now exit with 3 where they are cut short.

`meterline transfer` was queued, and the ledger was away for 40 s. It exited with 1, and the transfer was executed when the ledger returned.

The client had one error for "cannot reach the ledger", before sending and after, and the program made every error a 1. A rejection such as
`CannotPayFee` was also believed although an earlier copy, sent on another connection, had got no answer. A tester showed that with a stalled
path to one replica: the stale copy was executed once the key had been funded.

`Remote` now counts the copies that it has sent and not seen rejected. While there is one, only a rejection that holds for every copy is a failure.
All else is `Error::Undecided`, which holds the signed transaction. The program finds that under any other error, exits with 3, and prints the
transaction for `meterline resend`. An id alone would not do, since only sending the transaction again can show that it has expired.
A withdrawal or a move that stops between its transactions is unknown too, and says how to finish. Neither is dropped any more while it is sending.

Tests: `a_transaction_whose_answer_never_comes_is_undecided_and_can_be_sent_again` in the ledger's tests, `outcomes::a_withdrawal_that_outlasts_the_ledger_is_unknown_and_is_paid_once`
and `outcomes::resending_says_only_what_can_never_change` in `e2e`, and the scenario `test_a_transfer_that_outlasts_the_ledgers_pause_is_not_reported_as_failed`.
