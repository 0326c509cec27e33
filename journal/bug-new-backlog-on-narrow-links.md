# After an outage, a hub whose replicas all had narrow links needed far longer for its backlog than they could carry it in

State: fixed
Found by: a tester of replication
Cost: The messages between replicas change; a leader with a narrow link hands over about half a second later, and only to a follower whose link is over twice as wide; while it is failing, each follower spends up to 0.4 s of its link in every 5 s on a test.

**How it showed.** Each replica's link was limited to 10 Mbit/s, of which the load used a third, and all three were killed for 18 s. Service was back over 47 s after their start, against 3.7 s on wide links.

**The causes.** The same bytes were sent several times.

- A leader whose entries were slow to arrive resigned, and its successor, whose link was as narrow, began again.
- A replica sent all its commands again when none had been applied for a while, although they only waited their turn.
- [A slow stream was taken for dead](bug-new-checkpoint-through-a-narrow-link.md), and an append could time out while its bytes were arriving.

**The fix.** Nothing is given up while it makes progress. The link for the log times out only when it is silent. The leader tells each follower that its commands are arriving, and never sends its own again.
And the lead moves for `send` only to a follower that has shown, by a short test, that it can send much faster (`net::burst`). That replaces the wait before such a handover.

On real processes, in one run of the case above, service was back 12.6 s after the start. That is about what these links need for 18 s of backlog beside the load and the probes.
With only the fix for slow streams it took 19.1 s. Links that cannot carry a backlog within 10 s still cannot answer it within 10 s.

**The test.** `a_backlog_that_narrow_links_can_carry_in_five_seconds_is_answered_within_ten`.
