# If every replica of five had a cut link, the clients of one follower could wait for the whole cut

State: fixed
Found by: the repair of the same fault with one cut link
Cost: While a link is cut, a third replica carries that follower's log and commands too. The protocol between replicas has two more kinds of stream, and a replica takes a peer's word for whose stream it passes on.

**How it showed.** In a group of five, three or more links were cut so that no replica reached all the others. The group committed, but a follower that was cut off from the leader did not serve. A client that reached only that follower waited until a link returned.

**The cause.** A follower got the log only from the leader, and sent its commands only there. [Moving the lead](d3-one-cut-link.md) helps only if some replica reaches everyone. The client was not at fault, since it had nowhere else to go.

**The fix.** A replica that has not reached a peer for a link's timeout, while a third one reaches both, opens its streams to that peer through the third (`net::detour`). That one only copies bytes, and stops when the direct link is back.
One step is enough for the promise, since the leader's majority and the follower's have a member in common. Probes take no detour, so the duties and the elections mean by a link what they did.

**The tests.** `a_follower_serves_though_no_replica_of_five_reaches_all_the_others`, and that of `net::detour`.
