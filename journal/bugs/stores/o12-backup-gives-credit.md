# A restored backup gave credit for payments that had bought their work

State: fixed
Found by: a trial of the operator's procedures
Cost: A payment that was undecided at the backup, and that the store never went on to decide, gets nothing.

Ten payments were under way during a backup, and each was served. After the documented restore their payers had 2,500 of credit.

The backup kept those attempts open, the gateway sent them again, and the hub repeated their receipts.

A store now recognises a backup when it first opens it, because `VACUUM INTO` leaves no write-ahead log. It drops the open attempts, which the original went on to decide.
It also takes a new name, so a gateway no longer starts on a backup until `forget-store` has been run.

Tests: `a_backup_drops_the_attempts_that_its_store_goes_on_to_decide` and `test_a_restored_backup_gives_no_credit_for_payments_that_bought_their_work`.
