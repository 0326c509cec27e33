# A group serves from old disks if its machines' records are as old

State: open
Symptom: If most of a hub's machines are restored from snapshots that are newer than its newest root, **it serves without the later receipts** until a running provider or relay that got one connects. A relay can delay that word by 20 s, or lose it if over 1,000 providers connect at once. A restored ledger serves if neither a hub that has caught up nor a quorum of running validators answers at its first start. So do folders that a move left on running machines, if nobody objects in time.
Found by: a review of the design
Cost: after most of its machines restart, a hub needs the ledger or a quorum of validators, and waits up to 1 s for a silent one. The ledger waits up to 1.5 s for a silent hub or validator. A link copies one receipt for each frame of answers, and a hub checks one signature for each connection.

**The cause.** Only a machine's own watermark showed its disk to be old, and a snapshot restores both. The same happens if the machines that a majority has left are started again, or if a restored machine and a replica that missed a change of members go on without a removed one.
A hub stopped once it read a root that it lacked, but served until then, for up to its whole lease if the ledger was away.

**What is fixed.** [The documents](../../../docs/replicas.md#restored-machines) have the rules.

- Each of those cases begins new incarnations at a majority. Those now answer no client until something outside the group agrees. A restart of the process does not end that wait.
- A hub asks the ledger and its validators. So a snapshot from before its newest root on the ledger never serves. Nor does one from before a root that is only signed, if its signers run and answer in time. No validator can hold it back alone.
- Every link shows its newest receipt first on each connection. The hub checks its own signature, and the log decides whether it is lacking, so neither a stranger nor a lagging replica can stop a sound hub.
- The ledger asks its hubs and their validators how far they have read.

**What is left, and why.** A snapshot from within the open epoch equals, in everything that the hub, the ledger and the validators hold, a power cut at that moment. Only the holders of later receipts know better, and they may be away.
To close that, either each receipt must wait for a validator, which ends the promise that receipts need none, or every power cut must wait for an operator.
The ledger passes over silent hubs, since a dead hub would otherwise keep its payers from their exit. A hub that waits at its restart barrier names an old block, and is as good as silent.

The harm is bounded by what is receipted between the restore and the first such connection, and by each provider's cap.

**Weighed and not built.** A log position reported to the validators would shrink the gap from an epoch to the report's interval, but needs a new message and a write there. A provider that has itself restarted shows nothing, although its store has the receipts: it freezes the hub at the next root instead.

**The tests.** `test_restored_machines.py` has the fixed cases, and `test_such_a_hub_stops_once_the_provider_is_back_and_the_lost_receipt_is_paid` has the bound.
`test_a_hub_that_is_restored_within_an_epoch_stops_with_nobody_to_tell_it` shows what is left. So do `a_group_that_is_restored_with_its_machines_does_not_serve` and `a_restored_machine_and_a_laggard_with_old_files_do_not_go_on_without_a_removed_member`, for a group with nobody outside it.
