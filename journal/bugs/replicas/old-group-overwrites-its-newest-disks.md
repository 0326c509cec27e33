# A restored group overwrites its newest disks when they are put back

State: fixed
Found by: an independent test of the core
Cost: a replica that starts beside a contradicted peer waits until that peer serves or gives up. If an objection was false, a minority that heard it may be rebuilt needlessly.

**How it showed.** A ledger's three machines were restored by mistake, and it rightly waited. Its operator put the true machines back one at a time, or two of three. Their logs were cut back to the snapshot, and a confirmed transfer was lost for good.

**The cause.** A group learns its state only by electing a leader, which writes in a new term. Raft then takes that short log for the later one.

**The fix.** Each replica marks its folder before it asks for its operator. A replica without the mark starts no Raft beside one that has it. Once a majority waits like that, a marked replica exits, and its next start sets its state aside. The barrier's rules are unchanged: it sees a delay, and then a lost disk.

A tester found that a hub dropped its marks once it had stopped at a foreign root, since it then counts as corroborated. It now keeps them.

**Weighed and not built.** To compare the logs' positions: the two histories use the same terms for different entries. To mark a group that could ask nobody yet: every power cut would then risk a needless rebuild. Disks that are put back beside such a group [are spared in another way](unmarked-group-overwrites-newer-disks.md).

**The tests.** `test_a_waiting_hub_that_then_stops_for_good_still_spares_its_newest_disks` and `test_the_newest_disks_of_a_restored_ledger_can_be_put_back_one_at_a_time`.
