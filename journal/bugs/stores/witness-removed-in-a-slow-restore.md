# An old copy of a provider's store passed for current if its restore took over ten minutes

State: fixed
Found by: a reading of the witness's code
Cost: Up to 1,024 files of deleted folders stay in `/dev/shm`, which is about 4 MiB.

**The cause.** Any start on the machine removed each witness whose folder was missing and that [had not been written for ten minutes](../replicas/witness-removed-by-a-neighbour.md). A folder is missing while it is being restored, and a store without a witness [was then taken on trust](old-copy-on-another-machine.md).
A replica without a witness waits at the barrier, so it lost only time.

**The fix.** Such files are removed only while one user has more than 1,024 of them, and those that were written longest ago go first. The file that is being opened always stays.
A first fix counted the files of existing folders too, so it did nothing on a machine with many.

**The tests.** `a_file_outlasts_a_slow_restore_of_its_folder` and `the_file_that_is_being_opened_is_never_removed`.
