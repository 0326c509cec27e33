# A split claim that ran out of fees reported only the refusal

State: fixed
Found by: an independent test of Solana and settlement
Cost: None.

Five hubs owed a provider whose hot key had one fee. `claim` said only that the fee could not be paid, and the payee had got 14,000.

**The cause.** A mirror takes four hubs in a transaction. The client returned the first part's error, and dropped the other parts' results.

**The fix.** Once anything was paid, a failed part's hubs are listed as missed. If a part's outcome is unknown, the command prints what was paid and exits with 3.

Test: `a_split_claim_that_runs_out_of_fees_says_what_it_was_paid`.
