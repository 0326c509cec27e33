# `forget-store` hid a member's open receipt, and `exit` then said that nothing was unpaid

State: fixed
Found by: a tester of the operator's procedures
Cost: While a hub posts no root, `forget-store` also needs `--lost` if a member has takings in no root there, or an allowance in hand.

A hub was down, and a member had a receipt in no root. `forget-store` looked only at the holder's own receipts, and the new count knew nothing of that member. It now refuses for what members have reported too, and for what they may not have.

In a second case `forget-store` was run beside the holder, a member sold, and both were stopped. The store stayed unnamed, and `exit` accepted an empty one. [The ledger now remembers the name](holder-killed-unnamed.md).

Tests: the scenarios `test_forget_store_does_not_hide_a_members_receipt` and `test_a_holder_whose_member_has_open_receipts_does_not_stay_forgotten`.
