# Old copies that caught up on other machines are taken for old on their first machines, and the group waits

State: open
Symptom: A hub waits for an operator if most of its replicas move back to their first machines at once, after running elsewhere from old copies.
Found by: a tester of the core

This is an outage that needs an operator. Nothing is lost, and no answer is wrong.

One replica at a time moves to a second machine with an earlier copy of its folder, and catches up there. Later a majority moves back at once, each with its current disk.
Each first machine says that the disk is older than the one it last wrote, and the group waits as it does after [a lost majority](../docs/operations.md#a-lost-majority).

**The cause.** The second machine cannot know that the copy is old, so the replica catches up without raising its generation. Its log files are numbered on from the copy's, and stay below the first machine's watermark until enough new ones have been started.

**No fix was tried.** A replica could raise its generation whenever it was behind at its start. That also happens after most reboots, so more [old copies would look new](bug-new-old-disks-on-other-machines.md), and that loses receipts.

**The test.** `test_disks_that_caught_up_elsewhere_are_not_taken_for_old`.
