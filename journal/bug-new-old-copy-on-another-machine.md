# On another machine, a gateway that is started on an old copy of its folder serves from old books

State: open
Found by: the check of the promises

This is what is left of [the old copy](bug-p8-old-copy-of-a-folder.md), now that its record [outlasts a reboot](bug-new-old-copy-after-a-reboot.md). A machine that is itself restored, or a new container without the host's `/var/tmp` and `/dev/shm`, is another machine.
So is a machine after a reboot, if another user made `/var/tmp/meterline-UID` before the gateway first ran. The gateway then warns, and keeps no record there. A folder with a random name would cure that case, and has not been built.

A witness outside the machine was built and run: at its start, a keeper read its leaf in the hub's newest root, and took itself for an old copy if that paid more than its takings and its open attempts.
It told the copy from the store once a root held the later sale. It failed in three other runs:

- Before the hub's next root, the copy passed.
- With the validators away, the copy passed. A gateway must be able to start without them.
- A hub with a stolen key put one unit into a root that the provider had never been offered, and the sound store was refused. Any hub could so keep every gateway from starting.

No witness in the fleet can catch every copy. Take two histories. In both, a payer has credit, the folder is copied, the gateway's machine and that payer's hub then die, and the copy is started elsewhere.
In the second, the payer also spends its credit on one call just before they die, within the same block. Only the dead machine, the dead hub and the payer know of that call.
So the copy, the ledger, the validators and all other hubs are the same in both histories, and the gateway must act alike in both.
In the first it is the sound store, and must serve the payers of other hubs and honour the credit. So it does that in the second too.

That covers a counter on the ledger, which was not built: a raise that precedes the call is in both histories, and one that follows it is in neither.
The histories differ only if every sale first waits for a write to some other machine. On the ledger that is a block and a fee for each call, which is what a hub exists to avoid. Otherwise it is a replicated store, which a provider can have by putting the folder on a replicated disk.
A counter that is raised at intervals, or a hub's own record of the provider's newest payment, would catch more copies than today, and not all.

Test, expected to fail: `a_keeper_does_not_serve_from_an_old_copy_of_its_store_on_another_machine`.
