# A `move` that had nothing to move said that money was waiting to be deposited

State: fixed
Found by: a tester of the fixes
Cost: None.

Two moves of an empty account both set out to open the new one. The later exited with 3, and said that the owner had yet to deposit money, since "the amount is zero".

The ledger took its transaction for a top-up of nothing. The move now looks again, and finds the account.

Test: the scenario `test_moves_that_find_nothing_and_open_one_account_both_succeed`.
