# A gateway whose whole machine is restored to a recent snapshot serves from old books

State: open
Found by: the repair of the old copy on another machine

A snapshot of a machine holds the store and its witness, and the two agree. [The ledger's counter](bug-new-old-copy-on-another-machine.md) was built for this case. It refuses every snapshot from before the watcher last raised it, which it does after each ten minutes of running, if the hot key has 100 fees.
A later snapshot passes. So does one of a member's machine, since the ledger counts only for the named store. An old copy that its provider wrongly adopts passes in the same cases.

No shorter interval closes the window. Take two histories. In both, a payer has credit, the snapshot is made, and the machine starts again from it. In the first, that is a loss of power just after the snapshot.
In the second, the payer first spends its credit on one call, within the same block, and that payer's hub dies in both. Only the payer knows of the call.
The machine, the ledger, the validators and all other hubs are then the same in both histories, so the gateway must act alike in both. In the first it is the sound store, which must come back by itself.

The histories differ only if every sale first waits for a write to another machine. On the ledger that is a block and a fee for each call, which is what a hub exists to avoid. A provider can have it by putting the folder on a replicated disk that its snapshots leave out.

Test, expected to fail: `a_machine_that_is_restored_to_after_the_ledgers_position_refuses_its_store`.
