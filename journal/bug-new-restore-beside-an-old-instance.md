# A restore in the middle of an upgrade can repeat a refund

State: open
Symptom: If an instance of 0.2.0 is the first to start on a restored database, `refunds --release` can **repeat a refund.** If it starts later, it reports restored credit as refunded. Upgrade all instances before a restore.
Found by: an independent test of the stores

The first instance on a backup makes a new store of it. 0.2.0 records no ancestors then, so the store never finds the ledger's count of their refunds. `forget-store` could record them, but it is not always given the database, and may run before the restore.

If a new instance comes first, its note of the restored credit lies among the signer's refunds, the only place where 0.2.0 can still read the row. 0.2.0 adds it to the sum that it reports, and moves no money by it.

Test, expected to fail: `test_a_restore_beside_an_old_instance_repeats_no_refund_and_invents_none`.
