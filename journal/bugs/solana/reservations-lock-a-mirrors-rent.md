# Reservations lock a mirror's SOL, for less in fees

State: open
Symptom: On Solana, a payer and a provider can lock a mirror's SOL in reservations at a frozen hub, for far less in fees.
Found by: [a review of the Solana program](../../decisions/solana-review.md)

Each reserved pair locks about $0.14 until its payer settles it. The pairs of n accounts and m providers cost their maker n + m registrations, and the mirror n times m accounts.

[Charging the sender](strangers-use-up-a-mirrors-rent.md) does not carry over. An honest hot key may hold only 50 fees when its hub dies, which is under half of one pair's rent, and would lose its receipts at the deadline. An allowance has the same effect once an attacker has used it up.
Nothing tells the two apart, since a payer that is its own provider can make its receipts as large as it likes.

| Option | Why not |
|---|---|
| Take the rent when a pair is bought, or as a bond from the hub | Pairs would be 1,400 times dearer, and a hub of 100 million would lock $14 million. |
| Repay the carrier out of the pair's payout | A reservation has no proof, so its payout is unknown when the rent is due. An attacker reserves receipts that the root holds already, which pay nothing. An honest pair that is owed under $0.14 would lose it all. |
| Have the mirror settle and sweep the pairs | It shortens the lock to the window, which is when honest providers need the mirror's SOL. A `Present` locks as much for that long. |

None was built. `a_reservation_locks_one_pairs_rent_once_and_only_within_a_frozen_hubs_window` bounds the harm on Solana's VM: under 0.0015 SOL for each pair that the hub has receipted, however often it is reserved, which returns once its payer settles it. A payer and a provider cannot freeze a hub to begin it.

Test, expected to fail: `a_reservation_pays_its_carrier_for_the_account_that_it_locks`.
