# Reserving covered receipts spent the fee that an open receipt needed

State: fixed
Found by: a tester of the fixes
Cost: A hot key with 50 fees or fewer reserves no covered receipt, so one that a root has left out can then still be lost.

[The fix that reserves covered receipts](../validators/covered-receipt-not-presented.md) caused this. With the validators away and one fee left, the holder's `exit` reserved a receipt that the root already paid. A member's `exit` then had no fee, and its open receipt was lost.

Covered receipts are now reserved only with fees beyond the 50 that settling also leaves alone. Instances [take turns](../ledger/instances-pay-for-the-same-receipts.md) at each hub.

The test is the scenario `test_covered_receipts_leave_the_last_fee_to_another_stores_open_one`.
