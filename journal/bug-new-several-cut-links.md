# If every replica of five has a cut link, the clients of one follower can wait for the whole cut

State: open
Found by: the repair of the same fault with one cut link

**How it shows.** In a group of five, three or more links are cut so that no replica reaches all the others. The group commits, but a follower that is cut off from the leader does not serve. A client that reaches only that follower waits until a link returns.

**The cause.** A follower gets the log only from the leader, and sends its commands only there. [Moving the lead](bug-d3-one-cut-link.md) helps only if some replica reaches everyone.

**What is left to try.** Let a peer pass on the log and the commands of a follower that is cut off from the leader. That changes what the duties and the elections mean by a link, and was not tried.

**The test.** `a_follower_serves_though_no_replica_of_five_reaches_all_the_others`.
