# A replica that was stopped while one of three was down starts again only with the third

State: open
Symptom: If three replicas are stopped several seconds apart, the first two do not serve until the last is started too, or is declared lost.
Found by: an independent test of the core

**The cause.** Such a stop [leaves a record on the machine's disk](k19-reboot-with-one-down.md), so that a reboot need not wait for the replica that is down. The next start must spoil that record at the peer that was up.

**Why it stays.** We tried to let any peer do. The fence's model then loses receipts (`RenewalAnywhere`): the replica goes on with the first peer, its machine is restored to the stop, and the last peer honours the record.
A stop cannot know whether a reboot follows, least of all in a container. So the choice is between this wait and one at every reboot beside a dead machine. We kept this one, since the last replica has the newest log and was sound a moment ago.

**The test.** `a_replica_that_was_stopped_while_one_was_down_goes_on_with_that_one`.
