# If its store failed after the hub's receipt, `accept` reported a failure, and the payer was charged

State: fixed
Found by: a trial of the reviews' leads
Cost: `accept` writes one more small row for each payment, which is kept for at least a day.

The disk filled while `accept` waited for the hub. It exited with 1 and printed no attempt. With the disk cured, the same voucher was refused as a replay, so the payer had paid for nothing.

The store's error dropped the submission, and with it the attempt's id.

Such an error is now `Error::Unsaved`, which holds the submission. `accept` exits with 3 and prints the retry, and so does any error during a retry. Its store remembers each attempt, so a retry is counted once.
A keeper whose store has failed also sends no more vouchers.

Test: `test_accept_does_not_report_a_failure_if_its_store_fails_after_the_receipt`.
