# An old copy of a store can still repeat a refund in two rare cases

State: open
Symptom: A refund can be paid twice if a machine's old snapshot is named again after another store, or if two copies of a store run at once and their transactions overlap twice in a row.
Found by: the repair of the copy that refunded twice, and an independent test of it

The ledger keeps only the last store's position. So a machine's old snapshot passes again once its provider has named another store, and has then run `forget-store` for the snapshot. To avoid that, go on from a backup of the snapshot's file.
The cure is to pledge a file's credit when it is named after another store. That needs a new kind of record in its log, and is not built.

The ledger also keeps the higher position, and compares nothing. Two copies that run at once can therefore both refund, if each of their two leaps overlaps the other's. That was only reasoned. The cure is a conditional action of the ledger.

Test, expected to fail: `test_a_machines_snapshot_that_is_named_after_another_store_does_not_refund_again`.
