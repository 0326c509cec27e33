# A replica of another history held back a sound peer that rebooted

State: fixed
Found by: an independent test of [the fix that caused it](unmarked-group-overwrites-newer-disks.md)
Cost: such a reboot takes one more round of polls. A restored group that serves now also outlasts a reboot beside the one newest disk, which it leaves untouched.

**How it showed.** A replica waited on a disk of another history. A sound peer rebooted, and waited too, which stopped a group of three.

**The cause.** The comparison is symmetric, and the barrier takes its floor from every log that answers. So the rebooted replica could neither use the other's log nor pass over it.

**The fix.** The rebooted replica gives its barrier that peer's answer as an empty disk's, which is a case that the barrier's model checks. It does so only if, in the same round, the peer is known to have forked and says that it keeps apart, and the replica makes a majority with peers that hold its milestone, are past their barriers and are corroborated.

**Why not any majority that shares the history.** A disk from before the fork fits both histories, so two majorities could each count it. And if all replicas reboot, a restored majority would pass over the one disk that shows its loss. That choice stays with the operator.

**Weighed, and not built.** The odd replica could rebuild itself, but it may be the one disk that holds the true history.

**The tests.** `test_a_sound_replica_reboots_beside_one_of_another_history`, and `a_forked_peer_is_an_outsider_only_if_it_waits_and_a_majority_goes_on_without_it`.
