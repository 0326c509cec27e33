# A relay with little room in its queue carried only that much in each round trip

State: fixed
Found by: the simulation's `relays` story, once its queue of one was restored
Cost: A link's queue at a relay can exceed its limit by one frame of 512 vouchers.

**How it showed.** With a queue of one voucher, 2 of 30 seeds failed as `outage`.

**The cause.** A relay took as much of a frame as had room, and answered "again" to the rest. That came again after a round trip, and was cut again, although the link's window had room for all of it.

**The fix.** A queue that has any room takes the whole frame. It is still often full, which the story requires.

**The test** is the `relays` story.
