# `repair-store` put all damaged rows of the books under one hub and one kind

State: fixed
Found by: an independent test of the operator's tools
Cost: None.

With `received` damaged at two hubs, `books` showed 200,250 as missing at an honest hub for good. A damaged sale and receipt together gave sales of -199,750, and a damaged refund became a sale. The whole imbalance was booked like the first damaged row.

**The fix.** Each hub's receipts, each account's refunds and the sales get a row each. A hub's takings give the first, and the last kind gets the balance. An amount that fits the damaged row's checksum restores that row whole. Any figure that nothing confirms is reported as unknown.

Test: `test_a_repair_of_several_rows_gives_each_hub_and_each_kind_its_own`.
