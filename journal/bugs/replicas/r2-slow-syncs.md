# Syncs that took about a second stopped a hub for as long as they lasted

State: fixed
Found by: the review of replication, and long runs of the simulation
Cost: Replicas report one more number (version 13), a candidate asks each voter twice, and a majority whose disks hang stops serving after 5 s instead of 3; speed was not measured.

**How it showed.** With syncs of 1.1 s on all replicas there was no receipt in 40 s, though every sync succeeded. One follower with syncs of 0.7 s and the leader's death did the same.

**The cause.** A vote or an append is answered only after its sync, but every timeout followed the network alone. Late answers were thrown away, candidates stood again before their votes were stored,
and leaders handed over for failing to commit. An election also took four syncs in a row before its first commit began.

**The fix.** Each replica reports its store time, which counts a sync that is still under way. Every wait for something to be stored is longer by twice that of the quickest majority (`replica::timeouts`).
A sick minority lengthens nothing, and a dead leader is noticed as soon as before. A disk counts as slow only if it is far slower than that majority's, so slowness that all share moves neither the lead nor the clients.
An election now takes one sync: voters store the vote while the candidate does, and it is not stored again when it has won.

Two trials came first. Lengthening the tick also delayed the notice of a dead leader, and starting the election's timer later left syncs of 1.2 s uncured.

With syncs of 2 s on real processes, the longest time without a receipt was 2.0 s, and 6.6 and 7.1 s with the leader killed. [Some single answers](syncs-of-two-seconds.md) then still take over 10 s.

**The tests.** `a_leader_is_elected_though_every_sync_is_slow`, `a_leader_is_elected_though_one_voter_has_a_slow_disk`, `a_group_goes_on_committing_when_every_sync_takes_two_seconds`, and the simulation's `slow-disks`.
