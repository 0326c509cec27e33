# A new count forgot a stopped member's open receipts, and `exit` said that nothing was unpaid

State: fixed
Found by: the repair of `forget-store`
Cost: The store's format changed. If that member's store is lost, the holder's `exit`, `claim` and `statement` go on reporting the loss at that hub.

A member reported a sale of 20, and stopped. Its hub was frozen with that receipt in no root. After `forget-store --lost`, the holder's `exit` said that 0 was unpaid and exited with 0, so nobody presented the receipt.
A running holder that names itself again starts its new count in the same way.

A new count began with no members. It now keeps the last report of each former member, until a root is as new as those receipts. What such a member has not reported again counts as unpaid at a frozen hub, and `forget-store` refuses for it. It does not bear on the cap or on credit.

Test: `a_new_count_reports_the_open_receipts_of_a_member_that_has_not_joined_it`. [Sales that were never reported](sales-that-a-new-count-never-hears-of.md) had their own fix.
