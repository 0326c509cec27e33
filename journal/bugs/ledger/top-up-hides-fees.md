# A top-up of the hot key hid fees in the books, and payouts were put on the wrong day

State: fixed
Found by: a review of the documented limits
Cost: After each change of the hot key's balance, an instance reads the blocks since its last look. At its start, and in `books`, that can be all that the ledger keeps.

Fees were the fall in the hot key's balance between two looks, so any money that came in hid as much. A provider whose payee is its hot key saw no fee of any claim. All counted on the day of the look.

When a look finds a change, the blocks since the last one are now read. They give what came in, and the day of each payout and fee. The totals still come from the balances.
Reading every block was passed over, since thousands of providers would each fetch the whole ledger. [What no block shows](books-miss-forgotten-blocks.md) is still open.

Tests: `test_a_top_up_of_the_hot_key_hides_no_fee` and `a_claim_counts_on_its_blocks_day_and_a_top_up_hides_no_fee`.
