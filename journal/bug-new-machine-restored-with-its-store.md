# A gateway whose whole machine is restored to a recent snapshot serves from old books

State: open
Symptom: If a gateway's whole machine is restored to a snapshot that is newer than its store's position on the ledger, payers can spend the same credit again.
Found by: the repair of the old copy on another machine

A snapshot of a machine holds the store and its witness, and the two agree. [The ledger's counter](bug-new-old-copy-on-another-machine.md) was built for this case. It refuses every snapshot from before the watcher last raised it, which it does after each ten minutes of running, if the hot key has 100 fees.
A later snapshot passes, and so does an old copy of that age that its provider wrongly adopts.

The ledger counts only for the named store, so every snapshot of a member's machine used to pass. A member syncs before each report. So it now stops when its holder has heard of a higher total from it than its store has, which it learns with its first report on that hub.
A snapshot still passes if no later sale was reported to the present count. That raised the version between instances to 5. Its test is `a_members_machine_that_is_restored_to_before_its_last_report_refuses_its_store`.

No shorter interval closes the window. Take two histories. In both, a payer has credit, the snapshot is made, and the machine starts again from it. In the first, that is a loss of power just after the snapshot.
In the second, the payer first spends its credit on one call, within the same block, and that payer's hub dies in both. Only the payer knows of the call.
The machine, the ledger, the validators and all other hubs are then the same in both histories, so the gateway must act alike in both. In the first it is the sound store, which must come back by itself.

The histories differ only if every sale first waits for a write to another machine. On the ledger that is a block and a fee for each call, which is what a hub exists to avoid. A provider can have it by putting the folder on a replicated disk that its snapshots leave out.

Test, expected to fail: `a_machine_that_is_restored_to_after_the_ledgers_position_refuses_its_store`.

**Why it is open.** The argument weighs only the ledger as a witness. Keeping the store's position at its hubs has not been tried.
