# The books guessed at what lay in blocks that the ledger had forgotten

State: fixed
Found by: a review of the documented limits
Cost: the books can have a row `unknown`. A payout makes an instance read all blocks since its last change, and not only the last ten seconds'

A payout in a forgotten block counted on the day that it was noticed, which could be in the next month. A top-up there hid as much in fees, with no word.
A claim that somebody else sent could be misdated too, since it changes no balance, and so its block was skipped.

Now what no block explains is saved as a gap, with the first and the last day that it can have. `books` counts it only in a period that has both, and says what is unknown. The record has a new name, since an instance of 0.2.0 on the same database would take a longer one for damage.

The true fees of a gap stay unknown. A sum of each hot key's fees on the ledger would give them, but on Solana every transaction would then have to list two more accounts, in case its sender is a provider. The same would be needed to notice a top-up of exactly the fees since the last look, short of reading every block.

Tests: `what_lies_in_forgotten_blocks_gets_no_day_and_its_fees_are_unknown`, which replaces one that demanded a fee which its input did not show, and `a_payout_of_an_unknown_day_counts_only_in_a_period_that_surely_has_it`.
