# A mistyped key stranded a deployment on Solana

State: fixed
Found by: an independent test of settlement
Cost: None.

`solana deploy` paid 13.6 SOL before the program refused a key under `balances`, and then refused the corrected file as another fleet's.

Every key that is to be funded is now tested before anything is written or paid.

Test: `a_mistyped_key_is_found_before_a_founding_begins`.
