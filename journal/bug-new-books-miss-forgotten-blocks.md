# The books cannot see into blocks that the ledger has forgotten

State: open
Symptom: If all instances are away for ten minutes, a busy ledger forgets that time's blocks. The books can then misdate its payouts, and miss fees that a top-up hides.
Found by: a review of the documented limits

A payout in a forgotten block counts on the day that it is noticed, and a top-up there hides as much in fees. So does a top-up of exactly the fees of the same ten seconds, since no block is then read. The sum of the payouts is always right.

A sum of each hot key's fees on the ledger would cure the fees. On Solana every transaction would then have to list two more accounts, in case its sender is a provider. It is not built.

Test, expected to fail: `a_top_up_in_a_forgotten_block_hides_no_fee`.
