# `exit` refused a member's files once its backup had sold, and their receipts were lost

State: fixed
Found by: a tester of the fixes
Cost: None.

The member's own files held the only copy of three receipts. Its backup made one sale, the hub died, and `exit` refused those files as an old copy. The payee got 500 of 1,250.

Presenting a receipt twice does no harm. So `exit` now opens an old copy, presents what it has, and then fails with the reason. An old copy still takes no payment, and does not change the machine's record.

A backup that only refused a replayed voucher also counted as having sold. Only a step that is taken counts now.

Test: `a_members_store_that_its_backup_has_replaced_still_presents_its_receipts`.
