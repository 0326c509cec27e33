# A group of one that had been started on an old disk with the unsafe flag refused its next start

State: fixed
Found by: a tester of the operator's procedures
Cost: A start with the flag syncs the folder once more. After it, the disk that it replaced counts as old too, since it lacks what was confirmed since.

**How it showed.** A hub of one was started on an old disk with `--unsafe-skip-restart-barrier`, and served. Its machine was rebooted within a second. Without the flag it then refused to start: `this disk is older than the one that this machine last wrote`.

**The cause.** The watermark's copy in `/var/tmp` still described the disk that had been given up. It is replaced only once a second, and is not synced.

**The fix.** A start with the flag raises the folder's [generation](../replicas/watermark-after-a-repair.md) before it serves. The disk is then newer than every earlier watermark.

**The test.** `a_group_of_one_needs_the_flag_only_once_although_its_machine_loses_power`.
