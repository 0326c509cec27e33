# A wallet did not follow a move that carried no money

State: fixed
Found by: an independent test of the commands
Cost: None known.

A gateway took an account for moved only if money had moved, and then guessed that the signer's richest account was the new one. After the move of an empty account, or one after `wind-up`, calls got 402 for good.

It now reads the successor from [the record of a move](../../decisions/record-of-a-move.md), which every move leaves.

Test: `top_ups_follow_a_move_there_and_back` moves nothing, and `test_a_wallet_that_knows_its_owner_follows_an_empty_account`.
