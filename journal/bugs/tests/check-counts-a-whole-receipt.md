# The check of the cap counted a whole receipt of which only a part was taken

State: fixed
Found by: the end-to-end check of the promises, with seed 536846
Cost: None in the system. The check now reads one table of the store, four times a second.

Line `K1` broke in one run of six, with 20,064 at risk against a cap of 20,000. That record is lost, so nothing shows which of these four errors of the check it met. Each can report a breach where there is none:

| The check assumed | In fact |
|---|---|
| An answer with a receipt, unless it is busy or pending, means that the whole step was taken | A gateway takes the part that fits, and serves the call if that is enough. This is the likeliest, since the excess was less than one payment. |
| A step whose receipt nobody saw is taken within 40 s | It can wait longer, and makes room once a root pays it. |
| Only a root makes room | So does what a presented receipt was paid. |
| `meterline status` shows the newest root | Its replica of the ledger may lag. |

`a_call_is_served_from_the_part_of_its_payment_that_fits_under_the_cap` pays 314 into room for 250. The call is served, and 64 waits. On a made-up record of that, the old check reports 20,064 where 20,000 was taken.

We first suspected the store, and read its commits, its bounds and its lost units. We found only [two ways past the cap](../stores/shared-cap-passed.md). The first needs a bare voucher, which this provider never takes. The second needs a naming during sales, and its gateways have started before the load does.

This was the line's third false report, each from guessing by receipts when money was taken. So it no longer guesses. The takings are read from the store's books, and also from the work and credit that payers saw, in case the books are wrong. The roots and their times come from the ledger's blocks.

The guesses had made it lax too. On one new record of that seed, the old check's highest figure at hub 0 was 18,710. The new one finds exactly 20,000 in 50 of its 448 readings, and never more. The payers' view alone reaches 19,762.
