# Folders that a move had left behind served again without asking

State: fixed
Found by: an independent test of the core
Cost: after a restart of all its replicas, a hub waits up to 1 s for a silent ledger or validator, and the ledger up to 1.5 s for a silent hub or validator. A false objection now holds a group back after such a restart, as after a reboot.

**How it showed.** A group moved, confirmed more, and was started again on its former machines, which had not rebooted. A ledger lost a transfer, and a hub receipted a spent deposit.

**The cause.** Those machines' memories still vouched for each other, so they resumed, and only a new incarnation asked outside the group.

**The fix.** Every start asks, unless a peer has. One that resumes heeds an objection but needs no answer, so a restart still needs neither the ledger nor the validators. If all of those are silent, [such folders still serve](../replicas/hub-restored-with-its-machines.md).

**The tests.** `test_folders_that_a_move_left_on_running_machines_do_not_serve` and `test_a_hub_that_is_only_restarted_serves_although_nobody_answers`.
