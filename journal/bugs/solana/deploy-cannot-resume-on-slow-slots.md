# An interrupted `solana deploy` could not be resumed if slots were slow

State: fixed
Found by: an independent test of the Solana tools
Cost: None known.

A second run waits for 232 slots, and gave up after 120 s with "it finalizes no blocks". With slots of 600 ms that failed every time.

Both waits for finality now give up only when the finalized slot has stood still for that long.

Test: `slow_slots_are_waited_for_and_a_standstill_is_not`.
