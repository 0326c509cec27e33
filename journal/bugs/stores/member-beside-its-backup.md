# A member and its backup, both running, each sold the whole cap

State: fixed
Found by: a tester of the fixes
Cost: A member whose backup has made a sale gets no more allowance, even while it runs. If the backup's clock is behind that of an earlier restore, it is refused, and must be restored again once the clock is right.

With a cap of 100 and no root, the two served 197. They reported under one name, so the holder gave both the same limit and counted only the higher takings.

A report now says when its store was restored. The holder gives the allowance to one copy at a time: a later copy takes it over with its first payment, and earlier ones are refused from then on.
What the earlier copy had in hand stays reserved. That replaces the [forfeit that the member kept](members-backup-spends-again.md), and a backup that is only tried forfeits nothing.

A tester broke the first version: in a count that had no record of the member, the first copy to report took its place without a payment. That needs a payment too now.

Tests: `a_member_and_its_backup_together_keep_to_the_cap` and `a_backup_that_is_new_to_a_count_replaces_its_store_only_for_a_payment`.
