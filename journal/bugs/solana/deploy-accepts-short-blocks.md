# `solana deploy` accepted blocks of 1.2 s

State: fixed
Found by: an independent test of the Solana tools
Cost: A deployment times the slots for 24 s, and not for 2 s.

Three slots of 400 ms passed for a block of 2 s, so every window was 40% short. The command counted the slots in 2 s, took one off, and rounded another away. It then accepted if any of three looks was slow enough.

It now times the slots over 8 s, and takes the median of three looks. That still errs by one slot in twenty, towards accepting, so that exactly 2 s always passes.

Test: `slots_are_timed_closely_although_the_node_is_held_up`.
