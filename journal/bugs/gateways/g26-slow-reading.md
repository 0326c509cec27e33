# Reading slowly kept a server with running counts working unpaid

State: fixed
Found by: the review of the gateway
Cost: A stream with running counts is ended if its reader keeps the gateway from the server for `payment_timeout_s`, on balance. It is charged to the next report.

A payer that read large events slowly had a server make 20,000 worth of tokens for a charge of 910.

The timeout for a payer that does not read began anew at every read. The gateway now adds up the ticks at which a full buffer keeps it from the server, and takes off those at which it does not.

The test is `test_reading_slowly_does_not_keep_a_counted_server_working` in `tests/attacks/gateway`.
