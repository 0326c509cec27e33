# After a move, a stream waited a minute and failed while another wallet's stream ran

State: fixed
Found by: an independent test of the gateway, after an earlier reading had suspected it
Cost: A queued order looks its account up in the cache of moves, and on the ledger if it is not there.

The gateway compared the signer's reserves with the emptied account, and answered `meterline_queued`. That answer hid the hub's refusal, and only a refusal carried the owner's signed move. So the wallet never learned of the account that had its money.

A queued order now gets the moves too, if its account is vacant. One whose account has been funded again waits there, as before.

Test: `test_a_stream_follows_a_move_while_another_wallets_stream_runs`.
