# A second fleet that is founded from the same files is the same network to every signature

State: open
Symptom: If a copy of a fleet's founding files is started within a day of `fleet write`, where it cannot reach the real hubs, it has the same id. **Its vouchers spend real deposits,** and its receipts can stop the real hub.
Found by: a review of the design
Cost: a ledger that is first started over a day after its folders were written needs `member adopt`.

**The cause.** The ledger's id is the hash of its genesis file, which `fleet write` makes.

**What is fixed.** Copies of folders that have run [do not serve on other machines](../replicas/old-disks-on-other-machines.md). The ledger's leftover founding folders asked nobody on the machine that wrote them, and [now ask the hubs](../replicas/hub-restored-with-its-machines.md).
Founding folders are also dated. After a day they found a ledger only at an operator's word, and its log says to write new ones.

**Why the rest stays.** Two foundings from the same bytes that cannot reach each other see the same things. So either both need an operator, who can tell no more than the files can, or each must draw an id of its own as it starts.
But `network.toml`, every node's file and every hub's folder name the id before that start, and clients sign with what their file says, some of them offline. A drawn id would need a second round of distribution after the ledger's start, which no existing procedure has. The other things that a voucher signs are dense numbers, and can carry no randomness.

**The tests.** `test_a_ledger_that_has_run_elsewhere_is_not_founded_where_its_folders_were_written` and `test_founding_folders_of_yesterday_found_a_ledger_only_at_an_operators_word` pass. `test_a_fleet_that_is_founded_twice_does_not_take_the_first_ones_vouchers` shows what is left.
