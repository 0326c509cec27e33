# A gateway that is started on an old copy of its folder serves from old books, with no warning

State: open
Found by: the check of the promises

On a copy that was 10 s old, a gateway started at once. Its books lacked 56,789 of what it had taken, payers' credit was as of the copy, and what it had forgotten became room under its cap.

The mark that reveals an old store is in the same folder, and credit has no second copy.

A backup that is made as docs/store.md says is now [refused until `forget-store` has been run](bug-o12-backup-gives-credit.md). For a copy of the files themselves, no fix was built.
The books cannot be brought up to date, because what each payer has spent of its credit is recorded nowhere else. That needs a replicated store.
Merely stopping needs a witness outside the folder. A new name on the ledger at each start would miss a copy from the same run.
Stopping when a root pays more than the store has taken would let any hub stop every gateway, by a gift of one unit.

Test, expected to fail: `a_keeper_does_not_serve_from_an_old_copy_of_its_store`.
