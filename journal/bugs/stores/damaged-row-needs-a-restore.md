# One payer's damaged row forced the restore of a whole database

State: fixed
Found by: a review of the documented limits
Cost: A new command, `repair-store`

A row that failed its checksum stopped every instance, and the only way on was a backup, which lacks all later credit.

A damaged row of a signer or a call now fails only that signer's commands, and sweeps and refunds pass it over. Other rows are sums that all payers share, so they still stop every instance.
`repair-store` rebuilds a row from what the others say. A signer's credit has a second copy in its own column, and the books show whether that is right. They also show what a damaged sale came to.
A row that keeps a payment from being taken twice cannot be rebuilt. It is dropped, and the store goes on as a backup of this very moment.

A backup is still needed if the one row of the table `store` is damaged, if PostgreSQL itself cannot read a page, or for a file, whose log has no second copy of anything.

Tests: `test_one_payers_damaged_row_stops_no_other_payer`, `test_a_signer_with_a_damaged_row_pays_nothing_and_keeps_its_credit`, `test_a_repair_keeps_the_credit_and_the_books` and `test_a_store_that_has_lost_a_record_of_payments_goes_on_as_a_backup_of_itself`.
