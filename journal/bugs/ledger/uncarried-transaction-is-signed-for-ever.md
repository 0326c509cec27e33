# A command whose transaction nobody could carry never ended

State: fixed
Found by: an independent test of settlement
Cost: A command that is held up for 150 blocks now fails, and must be run again.

If the token account was closed during a `cash-out`, or the mirrors had no SOL, the client signed anew after each expiry. The money then left whenever the obstacle went.

It now signs anew only if the transaction waited for room in a queue. Otherwise it reports `Expired`, which services already treat as an outage.

Test: `a_command_ends_when_a_transaction_that_nobody_can_carry_has_expired`.
