# A gateway that was killed just after a refusal sent the refused voucher again, and the payer was charged

State: fixed
Found by: a tester of the clients
Cost: A hub's refusal waits for one more sync before it is passed on. Not measured.

A gateway answered `insufficient_funds` and was killed. The payer topped up. After the restart the hub charged it, with no request from the payer.

The end of the attempt was only queued for the store when the refusal left, so the next process found the attempt open and sent it. The refusal now waits until that is synced.

The test is `test_a_voucher_that_was_refused_is_not_sent_again_after_a_kill` in `tests/attacks/gateway`.
