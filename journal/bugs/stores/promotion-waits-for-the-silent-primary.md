# A promotion went unnoticed for as long as the silent primary was waited for

State: fixed
Found by: the check of the promises, on seed 908099
Cost: While one server is silent, each search connects to the others four times a second.

A call waited 10.2 s after a standby's promotion. Its instance had been killed in that outage, and a dead instance's calls are closed only 6 s after the others can reach the store again. Those took 3.9 s to do so: their search had asked the standby just before it was promoted, and then waited out the silent primary.

**The fix.** A search keeps asking the servers that have answered, for as long as it waits for one that has not.

Test: `test_a_promotion_is_found_while_the_silent_primary_is_still_waited_for`.
