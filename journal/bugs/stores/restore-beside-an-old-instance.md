# A restore in the middle of an upgrade could repeat a refund

State: fixed
Found by: an independent test of the stores
Cost: A database that this release has restored has format 2, which 0.2.0 refuses. `forget-store` connects to the database that it is given, and so can wait for one that is down.

If an instance of 0.2.0 was the first to start on a restored database, `refunds --release` repeated a refund. If it started later, it reported restored credit as refunded.

**Cause.** The first instance on a backup makes a new store of it. 0.2.0 records no ancestors then, so the store never found the ledger's count of their refunds. And a new instance's note of the restored credit lies among the signer's refunds, which 0.2.0 adds up.

**Fix.** A store's own name is now in that record beforehand, and readers leave it out. Each instance adds it at its start, and so does `forget-store`, for a backup from before the upgrade. If `forget-store` is not given such a backup, nothing of this release ever sees its name, so the upgrade steps still forbid 0.2.0 there.

A restore by this release, or the import of a restored file, raises the format, so 0.2.0 stops with "use a later release". The other way was to hide the note's amount in the keys of that map, which is code only for an old program.

Test: `test_a_restore_beside_an_old_instance_repeats_no_refund_and_invents_none`, in `tests/upgrade`. It used to ask the later old instance for a refund's status, and now requires its refusal.

**Later.** Every database is now converted to format 3, which all earlier releases refuse, so none of them runs beside this one. The early note of the name and that test are gone. `test_an_earlier_instance_and_this_one_never_share_a_database` holds the refusal.

**The remnant** was a backup that 0.2.0 restored before any instance of this release had seen it. It has no ancestors, but it has a predecessor, so [its credit is never released](../refunds/lost-store-knew-of-a-refund.md) now.

Test: `test_a_backup_that_the_earlier_release_has_restored_releases_nothing`, in `tests/upgrade`.
