# `repair-store` turned a backup's spent credit into cash

State: fixed
Found by: an independent test of the operator's tools
Cost: In a store that was ever restored, a repaired signer's credit needs `refunds --release`.

A backup brought back 200,000 of credit that had been spent since, so it was pledged. That signer's row was then damaged and repaired, and the 200,000 were refunded. The repair cleared the pledge whenever the books balanced, and they say nothing of pledges.

**The fix.** If the store has an ancestor, the repair says that it cannot tell, and leaves the credit pledged. Reading the pledge from the damaged row would be a guess. Sales are kept by the day, so they cannot show that a signer came after the restore.

Test: `test_a_repair_turns_no_credit_of_a_backup_into_cash`.
