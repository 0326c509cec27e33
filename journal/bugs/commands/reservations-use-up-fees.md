# Five reservations used up a payer's fees, so its whole deposit stayed in the pool

State: fixed
Found by: a tester of the fixes
Cost: The ledger has one more table, and carries one free transaction for each reserved pair. A refund settles its pairs in turn, one block each.

A payer found each [reservation](../validators/frozen-without-validators.md) by a refund that failed, and then paid to settle it. A deposit leaves ten fees, and any provider that the account had ever paid could reserve that old receipt.

After one failed refund the payer now reads all its reservations from the hub's feed. After the window, the ledger returns the fee of the owner's `Settle`, once for each pair that was ever reserved.
It does so even if the provider has just settled that pair, or providers could use up the fees by coming first. So reservations cost a payer one fee, however many there are.

Three other designs were considered, and not built. If providers prepaid the fee, one with an empty hot key would lose its receipts. A fee that came out of the deposit could leave another provider short.
A refund that held back only the reserved totals would still hold everything once those add up to the remainder.

Tests: `an_owner_settles_each_reserved_pair_once_for_free_whoever_came_first`, and the scenario `test_reserved_receipts_do_not_use_up_the_fees_for_a_refund`.
