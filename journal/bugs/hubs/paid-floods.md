# Whoever pays the fees can crowd others out

State: open
Symptom: For 10,000.00 a stranger can buy all of a hub's pairs, so that nobody can open an account or pay a new provider there. For 3.00 a second it can fill the ledger's queue, and delay deposits and claims.
Found by: a review of the documented limits

Prices are flat, and keys are free, so nothing tells a flood from demand. Roots and the presenting of receipts have room of their own. `tests/attacks/settlement` shows that they, and a full hub's existing pairs, go on.

Prices that rise with use would make either attack dearer without end. A transaction names no most that it will pay, so that needs a new form of transaction. It was not tried.

Tests, expected to fail: `a_stranger_cannot_buy_all_of_a_hubs_pairs` and `one_sender_cannot_fill_the_queue`.
