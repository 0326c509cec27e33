# The requests of a move by 0.2.0 can pass for withdrawals

State: open
Symptom: If 0.2.0 moved an account in several runs, or moved an empty one, moving that account again ends the top-ups of its successor. `deposit` still works.
Found by: an independent test of the upgrade

**The cause.** That release's moves were plain requests. The ledger takes one for a move's if money was redeposited, and the rest for withdrawals, whose cut-off a new move passes on.

**No fix was built.** Taking all of them for moves' would refill an agent that was cut off. The feed tells them apart by their amounts, but the Solana program has no feed, so `BeginMove` would have to carry the owner's count. The upgrade steps no longer advise repeating an old move.
