# `refund` told a payer with no credit that its provider does not pay credit back

State: fixed
Found by: an independent test of the operator's tools
Cost: None.

One sentence served every case in which nothing was refunded: "0 of credit is left at ..., which does not pay that back". With no credit it now says only that none is left.

Test: `test_a_payer_with_no_credit_is_not_told_that_the_provider_keeps_it`.
