# A damaged memo made `repair-store` pledge all credit

State: fixed
Found by: an independent test of the stores
Cost: None.

Any damaged row of `record` turned the store into a backup of itself. But memos and saved proofs hold nothing about payments, and are made again.

**The fix.** Those are only dropped.

Test: `test_a_damaged_memo_costs_no_credit`.
