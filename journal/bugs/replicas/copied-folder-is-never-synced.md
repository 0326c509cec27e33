# A power cut soon after a move destroyed a group

State: fixed
Found by: an independent test of the core
Cost: a start syncs each file in its folder, 16 at a time.

**How it showed.** A hub's folders were copied to new disks and started, and the power was cut within 30 s. The older log files were empty at every replica, and the receipts since the move were cut off behind them.

**The cause.** A node synced what it wrote, and took what it found for durable.

**The fix.** Opening a node's folder syncs its files. That covers replicas, validators, mirrors and the proxy.

**The test.** `test_a_node_syncs_the_files_of_a_copied_folder_before_it_is_ready`.
