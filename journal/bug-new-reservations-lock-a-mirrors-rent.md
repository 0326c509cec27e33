# Reservations lock a mirror's SOL, for less in fees

State: open
Symptom: On Solana, a payer and a provider can lock a mirror's SOL in reservations at a frozen hub, for far less in fees.
Found by: [a review of the Solana program](solana-review.md)

Each reserved pair locks about $0.14 until its payer settles it. The pairs of n accounts and m providers cost their maker n + m registrations, and the mirror n times m accounts.

[Charging the sender](bug-new-strangers-use-up-a-mirrors-rent.md) does not carry over. An honest hot key may hold only 50 fees when its hub dies, which is under half of one pair's rent, and would lose its receipts at the deadline. An allowance has the same effect once an attacker has used it up.
Nothing tells the two apart, since a payer that is its own provider can make its receipts as large as it likes. A cure must take the rent when a pair is bought, which would make pairs 1,400 times dearer.

Test, expected to fail: `a_reservation_pays_its_carrier_for_the_account_that_it_locks`.
