# A gateway that was started on an old copy of its folder served from old books, with no warning

State: fixed
Found by: the check of the promises
Cost: One write to memory after each sync, and two small files in `/dev/shm` for each store.

On a copy that was 10 s old, a gateway started at once. Its books lacked 56,789 of what it had taken, payers' credit was as of the copy, and what it had forgotten became room under its cap.

The mark that reveals an old store is in the same folder, and credit has no second copy.

As a replica does, a store now notes in the machine's memory how far its log is synced, under its own name. A copy whose log ends earlier is refused, and left as it is.
A backup that is made as docs/store.md says is [refused until `forget-store` has been run](o12-backup-gives-credit.md). The record now [outlasts a reboot](old-copy-after-a-reboot.md), and a copy on another machine is [refused too](old-copy-on-another-machine.md).

A tester broke the first version of this fix: a gateway that was stopped in order removed all the memory files of its folder, and so this record too. It now removes only its list of unsent answers.

Tests: `a_keeper_does_not_serve_from_an_old_copy_of_its_store`, and the scenario `test_an_old_copy_is_refused_after_an_orderly_stop`.
