# A repair gave one payer's credit to another, and made credit of lost sales

State: fixed
Found by: an independent test of [a fix](deleted-row-is-not-noticed.md)
Cost: Where nothing proves a payer's credit, [it gets none](lost-rows-of-bare-payers.md). Some of the earlier guesses were right.

Two payers had 200,000 each, and had also paid by bare vouchers. Both rows were deleted, and after `repair-store` they had 400,000 and 0. In a converted store, a payer whose sales were deleted got them back as credit.

**Cause.** A signer's *gap* is what was taken from its accounts, and is neither charged nor in its row. The repair took every gap for credit, and served the gaps in the order of the keys while the money lasted. But a gap includes bare vouchers, and a lost sale leaves one too.

**Fix.**

- A gap counts only with a trace of a lost row: a call that no row counts, or a sale that the present row, if there is one, cannot have made. That also finds a payer with bare vouchers that came back before the loss was noticed.
- A conversion leaves sales with no row, or with one that looks new. So an import notes whether every payer had a row. Without that note, only sales after the day of the import are a trace.
- Each signer gets only as much as cannot have been another's: the sum that the books lack, less all other gaps. That is exact for those with no bare vouchers, and for a single other one. Rows that are damaged are divided in the same way, since they had the same fault.
- The rest is booked as `unknown`, and the command says which signers may have had more.

At first the gaps of earlier losses counted among the others, so each repair took its `unknown` sum from a later one's payer. An independent test of the fix found that. What is booked as `unknown` is now taken off them: `test_an_earlier_repairs_unknown_sum_takes_nothing_of_a_payers_credit`.

An expired order raises a row's floor, so that the row no longer looks new. That can hide a trace but never make one, so it ends in `unknown`.

| Option | Why not |
|---|---|
| Subtract the steps of bare vouchers | They are kept for an hour or a day, so it would help few payers. |
| Divide in proportion to the gaps | It is a guess too. |

Tests: `no_signer_gets_more_than_it_had_and_a_sole_doubt_is_resolved`, and in `tests/scenarios/test_deleted_rows.py`, `test_credit_that_cannot_be_divided_goes_to_neither_payer`, `test_a_payer_with_bare_vouchers_that_came_back_gets_its_lost_credit_too` and the two of `test_a_lost_sale_is_no_credit_although_…`.

[One door](../../decisions/one-door.md) has since replaced some of the code and tests that this entry names.
