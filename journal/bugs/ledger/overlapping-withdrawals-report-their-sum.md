# Overlapping withdrawals from a converted account each reported only their sum

State: fixed
Found by: a reading of the documents
Cost: A withdrawal reads its account twice more.

The first release's hubs did not number withdrawals, so a hub cannot say how such an account's payout divides.

The roots can, unless a deposit came between them: requests are met in full, in order, until one empties the account. The client now works that out. After such a deposit it still says that its part is unknown.

Tests: `the_roots_alone_divide_a_payout_that_no_deposit_came_into`, and `test_overlapping_withdrawals_need_no_record_of_the_hubs_unless_a_deposit_came_between`.
