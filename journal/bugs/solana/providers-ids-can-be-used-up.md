# All providers' ids on Solana can be bought

State: open
Symptom: On Solana, about 2,540 SOL of rent buys all providers' ids, after which nobody can register. Existing providers are not affected.
Found by: [a review of the Solana program](../../decisions/solana-review.md)

A ledger has 2^20 ids. A sender that carries its own registration gets the fee back, and pays only the rent.

| Option | Why not |
|---|---|
| Pay the fee to the admin | The fee is there to repay the carrier's rent, and is 3% above it. A second fee would double the price for honest providers and attackers alike. |
| More ids | A `Present` with the longest proofs fills a transaction, and each doubling adds a step to them. `Reserve` and `Settle` would fit, but a payer's account lists each provider that has reserved, and Solana's 10 MiB hold under 2^22. |
| A price that rises as ids run out | A registration names no most that it will pay, so an honest one could lose its key's whole balance. It needs a new action, and newcomers would then be priced out instead of refused. |

None was built. `all_providers_ids_cost_over_2500_sol_that_never_come_back` bounds the price on Solana's VM, and `no_id_is_given_whose_proofs_would_not_fit` shows that a registration beyond the last id changes nothing.

Test, expected to fail: `a_providers_id_costs_more_than_its_rent_although_its_sender_carries_it`.
