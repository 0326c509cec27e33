# A refund of 0.2.0 that only a lost store knew of can be repeated

State: fixed
Symptom: If a store is lost before this release has counted a refund that 0.2.0 made, an older backup has that credit again. It buys work, and `refunds --release` lets it be **refunded twice.**
Found by: a review of [a fix](earlier-refunds-are-not-counted.md)
Cost: Credit from a backup of an earlier release buys work, and is never refunded.

That release refunded by a plain transfer, which names no provider, signer or account, and whose block a busy ledger forgets after ten minutes. The backup and the ledger's state are then the same whether that transfer was this refund or any other payment to the same owner, so no program can tell.

**Fix.** No release frees such credit. At its first start on a store, this release writes a mark, which later backups carry. A store without the mark that has replaced another may be an earlier release's backup. So all its pledged credit is first noted as `uncounted` in the signers' rows, which restores keep.

The store's format could not serve as that mark: a backup is converted before it is restored, and a backup that an earlier release had restored has the new format after the upgrade.

Tests: `test_an_earlier_refund_that_only_a_lost_store_knew_of_is_not_released_again`, in `tests/upgrade`, and `test_only_a_backup_that_this_release_has_vetted_releases_credit`.
