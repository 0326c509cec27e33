# The requests of a move by 0.2.0 passed for withdrawals

State: fixed
Found by: an independent test of the upgrade
Cost: A move makes two more lookups.

If 0.2.0 moved an account in several runs, or moved an empty one, moving that account again ended the top-ups of its successor.

**The cause.** That release's moves were plain requests. The ledger took one for a move's if money was redeposited, and the rest for withdrawals, whose cut-off a new move passes on.

**The fix.** Taking all of them for moves' would refill an agent that was cut off. The feed tells them apart by their amounts, but the Solana program has no feed. So the owner asks for that count, and states it in `BeginMove`. A cut-off protects only the owner, so its word is enough.

Tests: `its_move_cuts_no_successor_off_and_its_withdrawal_does` and `the_request_of_an_earlier_releases_move_ends_no_top_ups`.
