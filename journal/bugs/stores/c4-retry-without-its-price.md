# The retry that `accept` printed dropped the price, so a voucher for 1 bought work priced at 100

State: fixed
Found by: the review of the provider's side
Cost: None.

With the hub down, `accept VOUCHER --price 100` exited with 3 and printed `accept --attempt ID VOUCHER`. That command then accepted a step of 1.

The text left out the submission's price. It now has it.

Test: `the_retry_that_accept_suggests_keeps_its_price`.
