# A repair cannot always tell whose lost credit it is

State: open
Symptom: If PostgreSQL loses the rows of several payers that have also paid by bare vouchers, `repair-store` books their credit as `unknown`, and **they lose it.** So does a payer whose lost row has left no trace, as if it has bought nothing, or nothing since a converted store was migrated.
Found by: an independent test of [a fix](deleted-row-is-not-noticed.md)

A lost row's credit is what was taken from its accounts and not charged. But the takings include bare vouchers, which never were credit. The repair [no longer guesses](repair-guesses-whose-credit.md).

For several such payers, only the sum is known: the table `received` has no accounts, and a bare voucher's step is kept for a day at most. A column for bare takings would need a new schema, which 0.2.0 could not share.

One such payer is enough if another's bare vouchers were taken by 0.2.0, which did not note them. They look like lost credit with no trace, so that much of the first payer's credit becomes `unknown`.

A lost row with no trace leaves the same database as a lost sale of a payer with no row. And if both a row and a sale are lost, that sale can pass for the row's credit. The command says that the books do not confirm it, and pledges it.

Test, expected to fail: `test_lost_credit_is_divided_rightly_although_both_payers_had_bare_vouchers`.
