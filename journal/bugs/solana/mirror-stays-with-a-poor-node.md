# A mirror stayed with an RPC node that lagged or was slow

State: fixed
Found by: an independent test of settlement
Cost: A mirror with several nodes asks each for its slot every 0.4 s, not every 2 s.

A node up to 32 slots behind counted as caught up, so a command could miss a transfer that another mirror had confirmed. With a node that took a second for each answer, a mirror greeted nobody and said that it was ready. In both cases its other node was sound.

It left a node only if that failed, stood still or was far behind. It now also leaves one that is behind at all, or whose round takes half the time of a greeting. A greeting waits for every block that the mirror knows to be final, and a mirror whose rounds are too slow for one is not ready.

Tests: `one_node_that_lags_or_is_slow_hides_no_final_block_from_a_newcomer` and `a_mirror_that_is_too_slow_to_greet_is_not_ready`.
