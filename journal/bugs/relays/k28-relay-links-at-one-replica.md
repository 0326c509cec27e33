# After an election, a relay's links stayed at one replica until an overload came

State: fixed
Found by: the simulation
Cost: After an election, each link of a relay makes one more handshake within about a second. It used to make it within 20 s.

**How it showed.** In about one `overload` seed in a hundred, a hub behind relays answered less than 85% of its limit two seconds after the flood had begun, with no fault.

**The cause.** When a hub starts or elects a leader, most links end at the replica that serves first. They went home after 10 to 20 s, or once that replica was overloaded. By then a move is slow, since all that is on its way must be answered first, and the other replicas idle meanwhile.

**The fix.** A relay's link whose own replica was alive, and only not serving yet, goes home after a second.
Without the fix, seeds with one relay reached only 87 to 91% of the limit in the flood's second second. With it the least was 94%. The seed that first showed the bug means another run on this code.

**The test.** `a_relays_links_spread_out_again_soon_after_an_election`, and the simulation's `overload` story.
