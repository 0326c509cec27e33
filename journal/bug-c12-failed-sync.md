# After a failed sync and a restart, the store confirmed receipts that were not on the disk

State: fixed
Found by: the review of the provider's side
Cost: Each process that writes to a store makes one checkpoint, of up to 16 MB, at its first sync. A gateway on the same store waits for it. Not measured.

A test gave `fsync` Linux's behaviour, in which pages that failed are marked clean and stay readable. A new process confirmed 400 more receipts. From the disk's contents, the store was then refused as damaged.

The new process read the lost commits from the cache, and appended to the same write-ahead log. SQLite ends that log at its first bad page.

Now a process copies the whole log into the main file, and empties it, before it confirms its first sync.
Doing so on opening would have kept `exit` from reading a store on a full disk. Doing so only when the mark is behind would have missed writes that are not counted as commits.

Test: `what_is_confirmed_after_a_failed_sync_and_a_restart_is_on_the_disk`.
