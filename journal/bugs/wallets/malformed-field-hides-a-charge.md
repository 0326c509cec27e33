# One malformed field in a settlement hid a charge from the proxy

State: fixed
Found by: a review of the three wallets
Cost: None.

The Rust wallet dropped a whole settlement that had one unreadable field, with its `success`. The call then counted as free against its key's budget. It now drops only that field, as the SDKs do.

Test: `test_one_malformed_field_does_not_hide_a_charge`.
