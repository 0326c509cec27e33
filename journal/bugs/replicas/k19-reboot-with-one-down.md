# With one of three replicas down, a crash of a second machine stops the hub until the first is back

State: open
Symptom: With one of three replicas down, a crash or a power cut of a second machine stops the hub until the first is back or is declared lost. A group of five rides this out, but after a power cut on all, four wait for the fifth.
Found by: a search of the project's own records
Cost: a replica that is stopped while its group has none to spare resumes only with the peers that were up then. If one of those fails meanwhile, it waits at the barrier, where it used to go on with a peer that had returned.

**The cause.** A reboot erases the only record that shows the disk to be current. The rebooted replica and its peer then see exactly what they would if that disk were an old copy, and the missing replica held the only other copy of a receipt.

**An orderly reboot is fixed,** and with it a container's restart. The stop leaves the record in `/var/tmp`.
A snapshot of the stopped machine holds that record too, and could use it a second time with the peer that was down. So the record names the peers that were up, and the next start must replace its incarnation at each of them, by a compare-and-swap, before it votes. That holds for a start without a reboot too, or the snapshot's turn would remain.
The fence's model checks this, and finds the loss if any peer will do. It also broke the first version, whose record still vouched for the former machine of a peer that had been down.
In the second, a named peer's former machine returned, had missed the renewal, and honoured a snapshot. Having a replica forget what its peers know better did not cure that, and broke the fence itself. So the copy on the disk now names the peers' processes, which can have missed nothing.

Only a group of three leaves the record, since the model of five was too large to finish. Leaving the record at every stop was rejected, since each ordinary restart would then depend on one particular peer. A peer counts as down after 2 s, so that stopping a whole group leaves none.

**Why a crash stays.** We tried, in the model, to keep that record durable while a peer is down. It fails in five steps (`RecordWhileRunning`), and the reason covers any record. Say C is down, and A and B go on:

1. A is cut off, and B crashes and reboots.
2. A is cut off, and a snapshot of B's machine is taken. C returns, B and C give receipts, C dies, and B is restored.

A and B then hold the same bytes in both histories, and the second has only one lost disk, which A2 allows. To serve in the first is to lose receipts in the second.
The only way out is to forbid the second: B could promise not to work with C until A has released it. But then a sound majority stops whenever a cut moves from C to A, or A dies before C is back. That trades one stop for a likelier one.

Four of five are alike. A receipt may rest on the missing replica and two others, and A2 allows those two to have been restored. `member declare-lost` is the operator's word that they were not.

**The tests.** `with_one_of_three_down_a_second_is_rebooted_in_order_without_waiting_for_it` and `a_snapshot_of_a_machine_that_was_shut_down_resumes_with_neither_peer` pass. `with_one_of_three_down_a_second_is_rebooted_without_waiting_for_it` shows the crash.

A replica that `member move` has given a new address is down until it is started there. In one of 200 fresh seeds of the `membership` story, a power cut on all five came in between, and two whose files did not list that replica waited for it. The command's outcome was unknown, so the simulated operator never took the next step.
