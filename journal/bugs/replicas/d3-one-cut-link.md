# One cut link stopped every client that reached only one follower, for the whole cut

State: fixed
Found by: long runs of the simulation
Cost: A link to the leader that stays cut for over 2 s now costs a handover.

**How it showed.** The link between the leader and one follower was cut for 30 s, while both reached the third replica. Clients that reached only that follower waited for all 30 s.

**The cause.** A follower serves only while it is linked to the leader. The third replica still heard the leader, so it refused an election, and no duty made the leader give way.

**The fix.** A leader has one more duty, the least important: to be linked to every replica that a peer is linked to. So the lead moves to the third replica, and all three serve.

That covers any one cut link, and any cuts in a group of three. In a group of five, [several cuts at once](several-cut-links.md) can leave no replica that reaches all the others, and need a detour.

**The tests.** `the_lead_moves_to_the_replica_that_reaches_both_ends_of_a_cut_link` and `a_replica_misses_another_only_if_a_peer_is_linked_to_it`.
