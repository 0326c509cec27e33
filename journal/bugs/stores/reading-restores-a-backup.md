# `sales` turned a backup into a store, so its second restore was not noticed

State: fixed
Found by: a tester of the operator's procedures
Cost: A command that reads a backup first copies it to the temporary folder.

Every open restored a backup in place. Once the ledger had named that file, it could be restored again with no `forget-store`, and 4,000 was sold under a cap of 1,000.

The commands that only read now open a private copy of a backup.

Test: the scenario `test_a_backup_that_was_looked_at_is_still_a_backup`.
