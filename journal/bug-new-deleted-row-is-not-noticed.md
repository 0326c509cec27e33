# A row that is deleted from PostgreSQL is not noticed

State: open
Symptom: If a payer's row is deleted from PostgreSQL, gateways sell on, and that payer **loses its credit.**
Found by: a search of the project's own records

Each row has a checksum, which shows a change and not an absence. A payer with no row looks like a new one, whose earlier total another store may have served.
A gateway could compare the sum of all credit with its takings at each start, which reads every row. That was not tried.

Test, expected to fail: `test_a_deleted_row_does_not_silently_cost_its_payer_the_credit`.
