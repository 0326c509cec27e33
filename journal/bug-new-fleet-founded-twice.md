# A second fleet that is founded from the same files is the same network to every signature

State: open
Symptom: A test network that is started from a copy of a real one's founding files has the same id. **Its vouchers spend real deposits,** and its receipts can freeze the real hub.
Found by: a review of the design

**The cause.** The ledger's id is the hash of its genesis file, which `fleet write` makes.

**What was done.** Copies of folders that have run [no longer serve on other machines](bug-new-old-disks-on-other-machines.md), and nor do founding folders that can reach the real ledger or its hubs. A whole fleet that is founded again, apart from the first, meets no witness. The ledger's founding folders also ask none on the machine that wrote them, if they have not run there.

**No fix was tried.** The id would have to be drawn at the first start. `network.toml` and every node's file name it before then, so the steps of a founding would change.

**The tests.** `test_a_ledger_that_has_run_elsewhere_is_not_founded_where_its_folders_were_written` and `test_a_fleet_that_is_founded_twice_does_not_take_the_first_ones_vouchers`.
