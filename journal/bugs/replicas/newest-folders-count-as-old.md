# Once a restored ledger has waited, its newest folders count as old

State: fixed
Found by: an independent test of the core
Cost: while a group is contradicted, an even older folder is not known as lost. It still needs `member adopt`.

**How it showed.** The ledger asked for its newest folders, and its operator put them on the restored machines. Three replicas marked them `lost-data`, and a group of one refused to start.

**The cause.** The waiting run had moved each machine's watermark along the old log, from which the true one branches off.

**The fix.** A contradicted replica suspends its watermark, which then condemns no folder. The one from before that run still vouches for a log that reaches it. Once the group serves again, the folder gets a new generation, and the watermark follows it.

**The test.** `test_restored_machines_that_have_waited_take_the_newest_folders`.
