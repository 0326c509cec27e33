# A replica's start could erase the restart record of a replica in another container

State: fixed
Found by: a search for the cause of a restart that had waited 12 s
Cost: The small files of deleted folders stay in `/dev/shm` for ten minutes longer.

**How it showed.** In one run on a shared machine, no restarted replica trusted its witness for 105 s, and a restart with one of three down waited 12 s. That run could not be repeated, so this cause fits it but is not proved.

**The cause.** Each start removed the files in `/dev/shm` whose folders did not exist. Containers that share `/dev/shm`, as the documents advise, cannot see each other's folders.

**The fix.** Such a file is removed only once it has not been written for ten minutes. A replica also logs why it does not trust its witness.

**The test.** `a_file_whose_folder_cannot_be_seen_is_removed_only_once_it_is_unused`.
