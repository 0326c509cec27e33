# A repair can give one payer's lost credit to another

State: open
Symptom: If PostgreSQL loses the rows of several payers that have also paid by bare vouchers, `repair-store` can **give one's credit to another.** Such a payer that came back before the loss was noticed gets none. Lost sales become credit for work if their payer's row is missing or looks new, as in a converted store.
Found by: an independent test of [a fix](bug-new-deleted-row-is-not-noticed.md)

A lost row's credit is what was taken from its accounts and not charged. But the takings include bare vouchers, which never were credit.

**Fixed in part.** Payers with no bare vouchers now come first, and so get exactly theirs. A single other one gets the rest, which is exact too.

For several, only the sum is known: the table `received` has no accounts, and a bare voucher's step is kept for a day at most. A column for bare takings would need a new schema, which 0.2.0 could not share. The command says that the books do not confirm the amounts, and pledges them.

A lost sale of a payer with no row leaves the same database as a lost row with credit, so the payer is favoured.

Tests: `test_one_payers_bare_vouchers_take_nothing_of_anothers_lost_credit`, and, expected to fail, `test_lost_credit_is_divided_rightly_although_both_payers_had_bare_vouchers`, `test_a_payer_with_bare_vouchers_that_came_back_gets_its_lost_credit_too` and `test_a_lost_sale_is_no_credit_although_its_payer_has_no_row`.
