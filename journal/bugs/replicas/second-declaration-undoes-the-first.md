# A second `declare-lost` undoes the first

State: fixed
Found by: an independent test of the core
Cost: none

**How it showed.** Two of five replicas did not return from a power cut, and were declared lost one at a time. Both commands succeeded, and the hub stayed down.

**The cause.** A declaration replaced the list of lost members.

**The fix.** It adds to the list. The whole list must be a minority, and is passed on to the peers.

**The test.** `members_are_declared_lost_one_at_a_time_while_they_are_a_minority`.
