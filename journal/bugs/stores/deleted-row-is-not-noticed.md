# A row that was deleted from PostgreSQL cost its payer the credit

State: fixed
Found by: a search of the project's own records
Cost: Each instance adds up the tables `signer`, `sale` and `received` when it starts, and then again and again, paced to 20,000 rows a second. A lost row of `sale` now stops the instances too.

Gateways sold on, and took that payer for a new one. Each row has a checksum, which shows a change and not an absence.

**Fix.** All that a store has received is charged or is credit. If some is neither, and no signer's damaged row explains that, the store is damaged and every instance stops.
`repair-store` finds the accounts that have paid and are in no row, asks the ledger for their signers, and gives each what was taken from it and not charged. That is pledged: a first version called it confirmed, and an independent test turned a lost sale into cash.

A payer can come back between two checks, and get a new row. A lost sale leaves the same gap in its books. So a signer gets the rest only with [a trace of its lost row](repair-guesses-whose-credit.md). [Some cases stay in doubt](lost-rows-of-bare-payers.md). What nothing explains is booked as `unknown`, and the command says so.

| Option | Why not |
|---|---|
| Stop only the payers that have paid before and have no row | Bare vouchers leave no row either, and a stranger's key would raise the alarm. |
| Count the signers in one row | All new payers' commits would take turns at it, and 0.2.0 would not keep it. |

The repair now reads the sales through a cursor. Reading them at once left its transaction idle for 1.5 s at four million rows, of the 15 s that the server allows. That is now 0.01 s.

The tests are in `tests/scenarios/test_deleted_rows.py`.
