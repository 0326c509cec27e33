# One sender could use up a mirror's allowance of new accounts

State: fixed
Found by: [a review of the Solana program](../../decisions/solana-review.md)
Cost: A new instruction. Beyond the allowance, a transfer to a new key costs its sender a registration fee more.

The carrier pays the rent, and the sender paid only a flat fee. So a mirror made 100 such accounts an hour, and 0.10 in fees kept everyone else from paying a new key.

A share for each sender would not help, since keys are free. Repricing each action would need a new number for each, since mirrors replay history.
So a mirror whose allowance is used up now carries by `ExecuteForRent`, which charges the sender for the accounts that the program really made. Any carrier can choose that instruction, so one registration fee for each new account is the most that a sender must expect. A hostile one gains only what that fee exceeds the rent by.

A validator with addresses of a usual length no longer needs the allowance, since it pays a registration fee as a provider does. [Reservations](reservations-lock-a-mirrors-rent.md) are not covered.

Tests: `strangers_do_not_hold_up_a_new_validator`, `one_sender_does_not_use_up_the_others_new_accounts` and `a_sender_pays_only_for_accounts_that_were_really_made`.
