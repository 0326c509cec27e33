# A payer could make its provider resend an early voucher hundreds of times

State: fixed
Found by: a search of the project's own records
Cost: A chain of priced vouchers that crosses instances took up to 14% longer, in a model of the lobby alone.

**How it showed.** It was read from the code, and shown only by a unit test. A payer lets one predecessor through every 100 ms, and its provider spends its own allowance on the copies.

**The cause.** Each change of the pair's total ended the backoff, however far off the voucher's turn still was.

**The fix.** The pause also has an eighth of the time that the gap would take to close at its last speed, up to a quarter of the time waited so far. Holding early vouchers at the hub was rejected, since that is replicated state which a payer can fill.

**The test.** `a_gap_that_closes_slowly_costs_no_more_tries_than_one_that_stays_open`.
