# A link stayed with a starved replica that still answered, and shed vouchers while two others were idle

State: fixed
Found by: a search of the project's own records
Cost: In an overload of the whole hub, a link that keeps falling behind makes a few more handshakes, at intervals that grow to 20 s.

**How it showed.** With a replica that answered half of what a link offered, 44% of its vouchers were shed, for as long as the run lasted.

**The cause.** A link took any answer for health, so that an overload would cause no storm of reconnections. It never asked whether another replica had room.

**The fix.** Once its backlog is over 2 s long and has grown twice in a row, a link visits the other replicas and pings them. A replica answers such a newcomer with `SlowDown` if vouchers are queueing there. The link moves only to one that answers `Pong`, and at most once in 10 s.
A first version judged by one period. It took a relay's first burst after a rest for starvation, and crowded its links onto two replicas, which the simulation caught.

[A slow relay](slow-relay-is-never-left.md) is left in the same way. The fix was tested against a scripted hub and in the simulation, and not on a starved machine.

**The test.** `a_link_leaves_a_starved_replica_unless_the_others_are_starved_too`.
