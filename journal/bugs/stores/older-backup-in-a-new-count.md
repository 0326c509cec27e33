# After `forget-store`, a member's older backup cost a later lost answer its credit

State: fixed
Found by: a tester of the operator's procedures
Cost: None.

A member was restored from a backup that lacked three sales, joined a new count, and was stopped. A later lost answer at the holder got no credit.

The holder's saved tally of that member kept the lost store's higher total. Recovery set that against the part from before the backup joined, and so counted the three sales twice.

For a member that has left, recovery now takes the total from its last report to this count, and only the pairs from the saved tally.

Test: the scenario `test_a_members_older_backup_in_a_new_count_does_not_cost_a_lost_answer_its_credit`.
