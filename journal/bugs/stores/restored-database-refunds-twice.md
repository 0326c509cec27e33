# A database that was restored by the documented steps refunded twice, and served a used header

State: fixed
Found by: independent tests of the gateway and of the operator's procedures
Cost: After `forget-store`, a sound database whose server has restarted needs `adopt-store`, or it counts as a backup.

A base backup was restored, `forget-store` was run, and a gateway was started. A payer that had paid 500,000 got 997,500 back, and a used header bought work.

`forget-store` only clears the name on the ledger. The next instance made a new store of the database only if it had an objection to it, and a copy of the files that is not behind the ledger's position raises none.

| Option | Outcome |
|---|---|
| `forget-store` writes a refusal into the database | The command need not be given the database, and may be run before the restore. |
| Every forgotten database is a backup | A sound store that only starts a new count would lose its undecided payments. |
| **It is a backup unless it is proved to be the original** | Chosen. The store notes its server's start time and timeline when it is made or adopted. To use a copy, one must start or promote a server, which changes one of them. |

A restart cannot be told from a restore, so `adopt-store` takes the provider's word for that, and `forget-store` says so. Release 0.2.0 noted no run, so its databases count as backups unless they are adopted. Noting their run when they were first found in use was tried, and undone: `exit` on a restored copy, which the steps ask for, then made that the original, and it refunded twice.

Test: `test_a_forgotten_database_whose_server_has_restarted_is_a_backup_unless_it_is_adopted`.
