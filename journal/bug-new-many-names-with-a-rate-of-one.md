# Thousands of providers that have each paid themselves once can stall an established provider on a thread

State: open
Found by: a tester of the clients

No answer is wrong and nothing is lost. The attacker pays for 15,000 registrations and accounts.

**How it shows.** Each name pays itself 1, and then sends one costly frame. On one intake thread, an established provider at 200 a second had 263 and 376 of about 5,040 vouchers unserved in 10 s. With names that had no rate, the slowest took 54 ms.

**The cause.** The schedule orders callers by the start of their next turn, so each idle caller gets one whole turn ahead of one that has had any, whatever its weight. [An earlier fix](bug-s5-many-connections.md) closed that only within one caller.

**What is left to try.** No fix was built. To order by the end of a turn needs its cost beforehand, which the attacker chooses afterwards. To assume the largest cost would make an honest provider with a small rate wait for every large one. Callers below some rate could share one weight, or a turn could be cut short by its caller's weight. Or every second turn could go to the heaviest caller that is not ahead of its share, which would at most double the others' waits.

**The test.** `many_callers_of_a_small_weight_do_not_each_get_a_turn_ahead_of_a_large_one`.
