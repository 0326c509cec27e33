# After a restore, forget-store and exit each asked for the other

State: fixed
Found by: an independent test of the operator's procedures
Cost: None

While any hub was frozen with its window open, `forget-store` looked for open receipts in the store. It refused to read a restored dump, and advised `exit`, which advised `forget-store`. A file's backup was refused too.

The command now reads any copy of the named store, and still refuses if that has unpaid receipts. For an old copy it says that later receipts are unknown.

Test: `test_a_provider_goes_on_from_a_backup_while_a_hub_is_being_retired`.
