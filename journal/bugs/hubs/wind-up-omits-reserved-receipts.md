# `hub wind-up` paid reserved receipts, and said that it had paid providers nothing

State: fixed
Found by: an independent test of the core
Cost: None known.

A refund first settles its account's reservations, and dropped what those paid. Each account also read the hub's reservations for itself, so 12,000 of them took 1.6 GB.

The payouts are now counted, and a wind-up reads the reservations once.

Test: `test_a_wind_up_reports_the_reserved_receipts_that_it_pays`.
