# A member's backup spent its allowance a second time, and a trial of it locked out the sound store

State: fixed
Found by: a tester of the fixes
Cost: The store's format is 4. The allowance that a restored member had in hand stays reserved until `forget-store`, even if it was never spent.

Both came from [keeping a member's name in its backup](members-backup-counted-twice.md).

A member sold while its holder was away, and was then started on its backup. Neither store knew of those sales, so 6,000 was sold with no root under a cap of 5,000.
A restored member now forfeits what it had in hand: [the holder](member-beside-its-backup.md) keeps that reserved. It is not counted as taken, since a sound root would then look short.

A backup that was only tried in another folder shared the member's record of its synced log, so the member was then refused as an old copy.
Each restored copy now has a record of its own. The earlier files become an old copy only when the restored one takes a payment.

Tests: the scenarios `test_a_members_backup_does_not_spend_its_allowance_twice` and `test_a_members_backup_replaces_the_member_only_once_it_sells`.
