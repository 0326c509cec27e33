# After an outage, a hub whose replicas all have narrow links needs far longer for its backlog than they could carry it in

State: open
Found by: a tester of replication

**How it shows.** Each replica's link was limited to 10 Mbit/s, of which the load used a third, and all three were killed for 18 s. Service was back over 47 s after their start, against 3.7 s on wide links. At 2 Mbit/s, with a follower that also needed a checkpoint, a backlog had no answer after 120 s.

**The cause.** It was not traced. By the logs and the code, the same bytes are sent several times. A stream that is slow to deliver one segment is taken for dead, and its segments are sent again. A slow commit sends the clients to another replica, where they submit everything again. And each move of the lead sends the entries again.

**What is left to try.** Smaller entries and a smaller window while commits are slow. Counting bytes that arrive as progress, both [for a stream](bug-new-clients-behind-a-narrow-link.md) and for the decision to serve. None of these was built.

**The test.** `a_backlog_that_narrow_links_can_carry_in_five_seconds_is_answered_within_ten` shows the part that needs no clients.
