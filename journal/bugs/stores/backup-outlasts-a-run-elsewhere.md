# A backup serves on its own machine if the runs since had another `/var/tmp`

State: fixed
Found by: an independent test of restored machines
Cost: one more root for each folder that moves. If a whole hub starts from moved folders before that root is signed, they wait for it, and so need the validators and perhaps the ledger. With a private `/var/tmp`, that is so at each restart of a whole group.

**How it showed.** A hub of one was backed up with 10 receipted, ran once with a `/var/tmp` of its own, and receipted 100. After a reboot and a restore of the folder alone, it served with 10.

**The cause.** The machine's record ended where the backup did, and so vouched for it. The run in between had left its traces only in the folder and in memory. The same held for a machine that a folder had left.

**The fix.** No later start can tell that history from a plain reboot, so the run in between must leave a trace outside the group. A root is one: [a rebooted hub already asks](../replicas/hub-restored-with-its-machines.md) whether it lacks any.
So a replica whose folder has moved ends the epoch at once. Until a quorum has signed that root, it keeps the note `moved`, and is not the first of its group to answer clients.

The first version held back any majority with such notes. A tester showed that moving replicas one at a time then stopped a hub whose ledger was away. So a group that serves now goes on, and until its root is signed, older copies on the former machines are [like restored machines](../replicas/hub-restored-with-its-machines.md).

**Weighed and not built.**

- To demand `member adopt` for a run with a new `/var/tmp`. That word would be true, and the backup would serve all the same.
- To tie the record to the files' inodes and times. A snapshot of the data disk restores those too.

**The tests.** `test_moved_folders.py`. Its first two tests fail without the fix.
