# A top-up refilled an agent that had been cut off

State: fixed
Found by: an independent test of the commands
Cost: A new action on the ledger.

`accounts top-up` read an account just before a withdrawal's block, and its `Deposit` landed after the request. The agent spent 4,500,000 more.

No reading can close that gap, so the condition is now the ledger's: `TopUp` fails once the account has had a withdrawal. One that lands before the request is released with the rest.
A pending move could refill an account in the same way, so `withdraw` calls off any move into the account.

Tests: `a_withdrawal_ends_top_ups_also_after_a_move` and `test_a_pending_move_does_not_refill_an_agent_that_was_cut_off`.
