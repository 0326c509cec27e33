# A backup from before a member became the holder started as the named store

State: fixed
Found by: a tester of the operator's procedures
Cost: None.

A member was backed up, and later became the holder. Its old backup started beside it, and each sold the whole cap. The real store was then refused as an old copy.

A member's backup keeps its name, and only the name was checked. A backup that is on trial is now refused while the ledger has its name, and never records its position there. After `forget-store` it can start a new count.

Test: the scenario `test_a_members_backup_is_not_the_named_store`.
