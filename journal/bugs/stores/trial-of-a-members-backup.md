# A trial of a member's backup gave one payer's credit to a replay

State: fixed
Found by: a tester of the operator's procedures
Cost: If a member was killed and its backup is started, lost answers wait until that backup has had a payment, or until `forget-store`.

A stopped member's backup ran for five seconds and took no payment. If it was then stopped, its old tally replaced the member's, and a replay took another payer's credit. If it was killed, lost answers waited for ever.
If it was the first to report to a new count, the member's later sales counted as exposure for ever. And a backup that did sell replaced the member at that hub only.

Only the allowance depended on which copy of a store was speaking. A backup now knows that it is on trial. The holder answers its reports from a copy of the count, and it sends no tally and does not leave.
Its first payment ends the trial, for all the hubs that it follows. The holder then ignores the polls of the copy that it replaced.

Tests: the scenarios `test_a_trial_of_a_members_backup_does_no_harm`, `test_a_trial_of_a_members_backup_in_a_new_count_does_no_harm` and `test_a_backup_that_sells_replaces_its_member_at_every_hub`.
