# A repair could not always tell whose lost credit it was

State: fixed
Found by: an independent test of [a fix](deleted-row-is-not-noticed.md)
Cost: A gateway's first start on a database reads all its signers, sales and calls once. If a payer's row, its calls and a sale are all lost, that sale becomes credit.

If PostgreSQL lost the rows of several payers that had also paid by bare vouchers, `repair-store` booked their credit as `unknown`, and they lost it. So did a payer whose lost row had left no trace, as if it had bought nothing.

A lost row's credit is what was taken from its accounts and not charged. But the takings included bare vouchers, which never were credit, and only their sum was known. And a lost row with no trace left the same database as a lost sale of a payer that a conversion had given no row.

**Fix.** A store of orders [takes no bare vouchers](../../decisions/one-door.md). A gateway's first start notes what the sound books already lack, by signer and account: earlier bare vouchers, and sales that no row counts. A repair takes those off, so each gap is exact, and a missing row is itself the trace.

Rows that were lost before that first start are repaired as before: each signer gets only what cannot be another's.

Tests: `test_lost_credit_is_divided_rightly_although_both_payers_had_bare_vouchers` and `test_a_payer_that_has_bought_nothing_gets_the_credit_of_its_lost_row`.
