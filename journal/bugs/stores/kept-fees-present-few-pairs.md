# The fees that were kept could present at most 3,200 pairs

State: fixed
Symptom: A provider whose hot key was down to its 50 kept fees went on selling to any number of pairs. At a freeze it could present at most 3,200 of them, and as few as 50 on Solana. **The other receipts were lost.**
Found by: a review of the known losses
Cost: The hot key needs one fee for each pair with an unrooted receipt. Without that, new pairs wait.

A transaction holds at most 64 rows, and on Solana as few as one. Presenting pays the payee, so it refills nothing. A key with no fee at all sold on too.

**Fix.** The keeper knows which pairs have open receipts. It takes no further one unless the key has a fee for each, and claims, refunds, positions and settlements leave that many. [The decision](../../decisions/fees-for-open-receipts.md) has the options.

Tests: `test_no_pair_is_taken_without_a_fee_to_present_it` and `test_claims_leave_a_fee_for_each_open_pair`.
