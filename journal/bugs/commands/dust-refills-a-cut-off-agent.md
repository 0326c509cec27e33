# A stranger's deposit in an abandoned move's account started top-ups there

State: fixed
Found by: an independent test of the record of moves
Cost: A command reads one page of the feed for each further funded account of a signer that has moved.

A move opens its new account empty. Commands left such an account alone while it had no deposits, but anyone can deposit. One unit made it current, and an agent that had been cut off got 2,999,999.

They now go by the deposit with which the owner opened it, which the feed shows.

Test: `test_a_deposit_in_an_abandoned_moves_account_starts_no_top_ups`.
