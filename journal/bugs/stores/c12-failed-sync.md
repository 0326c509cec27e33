# After a failed sync and a restart, the store confirmed receipts that were not on the disk

State: fixed
Found by: the review of the provider's side
Cost: Each process that writes to a store writes its log, of about 16 MB at most, once more at its first sync. A gateway on the same store waits for that. Not measured.

A test gave `fsync` Linux's behaviour, in which pages that failed are marked clean and stay readable. A new process confirmed 400 more receipts. From the disk's contents, the store was then refused as damaged.

The new process read the lost commits from the cache, and appended to the same write-ahead log. SQLite ends that log at its first bad page.

Now a process writes the log's bytes over themselves before it confirms its first sync, so that sync saves them all.
Doing so only when the mark is behind would have missed writes that are not counted as commits.
A first version copied the log into the main file and emptied it. That must wait for every reader, and a tester showed that a gateway then could not start during a backup.

Tests: `what_is_confirmed_after_a_failed_sync_and_a_restart_is_on_the_disk` and `a_store_starts_and_syncs_while_a_backup_is_reading_it`.
