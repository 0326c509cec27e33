# A second fleet that is founded from the same files is the same network to every signature

State: fixed
Found by: a review of the design
Cost: `fleet write` runs twice, with the ledger's start in between. A ledger with a fixed id that is first started over a day after its folders were written needs `member adopt`.

**The cause.** The ledger's id is the hash of its genesis file, which `fleet write` makes.

**What was fixed first.** Copies of folders that have run [do not serve on other machines](../replicas/old-disks-on-other-machines.md). The ledger's leftover founding folders asked nobody on the machine that wrote them, and [now ask the hubs](../replicas/hub-restored-with-its-machines.md).
Founding folders are also dated. After a day they found a ledger only at an operator's word, and its log says to write new ones.

**Why the rest stayed.** Two foundings from the same bytes that cannot reach each other see the same things. So either both need an operator, who can tell no more than the files can, or each must draw an id of its own as it starts.
But `network.toml`, every node's file and every hub's folder name the id before that start, and clients sign with what their file says, some of them offline. A drawn id would need a second round of distribution after the ledger's start, which no existing procedure has. The other things that a voucher signs are dense numbers, and can carry no randomness.

**The tests.** `test_a_ledger_that_has_run_elsewhere_is_not_founded_where_its_folders_were_written` and `test_founding_folders_of_yesterday_found_a_ledger_only_at_an_operators_word` pass. They now use a fixed id, as founding folders of earlier releases have.

**The cure.** That second round of distribution was built after all: [the ledger draws its id](../../decisions/drawn-id.md). `test_a_fleet_that_is_founded_twice_does_not_take_the_first_ones_vouchers` passes. Founding folders that an earlier release wrote keep their fixed id, and only the two checks above guard them.
