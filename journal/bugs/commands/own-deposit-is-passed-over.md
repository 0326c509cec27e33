# Commands passed over an owner's deposit in an abandoned move's account

State: fixed
Found by: an independent test of the fixes to moves
Cost: None. `accounts top-up` still leaves such an account out.

After a move was killed and called off, its owner deposited at the move's hub. `pay` then failed, and `withdraw` said that it had withdrawn 0.

**Cause.** Anyone can deposit, so a deposit does not make such an account one to top up. That rule was applied to every command's choice of an account.

**Fix.** Only top-ups apply it.

**Test.** `test_a_deposit_in_an_abandoned_moves_account_pays_and_is_withdrawn`.
