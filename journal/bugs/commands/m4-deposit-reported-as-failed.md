# A deposit was reported as failed after it had locked the money, so a retry locked twice as much

State: fixed
Found by: the review of the ledger, settlement and validators
Cost: `Payer::deposit` returns `None`, and the command's JSON has null for the hub's figures, if the hub has not confirmed the deposit.

With the hub away for 15 s, `meterline deposit` exited with 1 and said "try again", although the ledger had executed the deposit.

`Payer::open`, `Payer::deposit` and the command waited for the hub afterwards, and returned that wait's error. `withdraw`, `buy-pairs`, `register`,
`hub freeze` and `validator register` also looked something up after their transaction, and failed if that did.

What the ledger has executed is now reported as done. Whatever a report needs is looked up before the transaction, or is left out if it cannot be had.
A result that cannot be printed no longer changes the exit code.

Tests: `outcomes::a_deposit_is_done_although_its_hub_does_not_confirm_it` in `e2e`, and the first two scenarios of `tests/scenarios/test_payer_commands.py`.
