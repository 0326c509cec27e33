# One payer's damaged row forces the restore of a whole database

State: open
Found by: a review of the documented limits

A row that fails its checksum stops every instance, and the only way on is a backup, which lacks all later credit. [Stored answers](bug-new-damaged-answer-stops-the-store.md) no longer do that.

Setting one signer aside needs a way to refuse only its orders, to leave it out of sweeps, refunds and the books, and to put its row right. None of that is built, and the documents promise today that a damaged store takes no payments.

Test, expected to fail: `test_one_payers_damaged_row_stops_no_other_payer`.
