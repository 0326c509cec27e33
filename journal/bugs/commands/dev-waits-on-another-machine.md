# `meterline dev` did not carry on in a folder from another machine

State: fixed
Found by: an independent test of the fixes to old disks
Cost: none

**How it showed.** In a new container, `dev` waited for `member adopt` at each replica, and gave up after three minutes.

**The cause.** [Groups had stopped serving from folders that their machines do not know.](../replicas/old-disks-on-other-machines.md)

**The fix.** `dev` adopts them, since all its nodes live in one folder and move together. They still compare themselves with each other, and `dev` ends with the reason if that fails.

**The test.** `test_dev_carries_on_in_a_folder_from_another_machine`.
