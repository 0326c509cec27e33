# After `forget-store`, `exit` can say that nothing is unpaid while another store has a receipt

State: open
Found by: the repair of `forget-store`

In both cases a hub is frozen, and `exit` with the named store takes no account of a receipt that is in no root. The receipt is safe in the store that took it, and `exit --receipts` with that store presents it. If nobody does so within the window, the provider loses that money.

1. `forget-store` is run while the holder still runs, against the instructions, and a second store is named at once. The first sells 90, and is killed before it notices. The ledger [remembers only the last name](bug-new-holder-killed-unnamed.md), which is now the second store's.
2. A member sells within its allowance, and is killed before it reports. `forget-store --lost` releases that allowance, and the warning that members have not reported goes with it. [Reported sales](bug-new-new-count-forgets-a-members-receipts.md) are kept.

The new count cannot learn the amount, since only the hub and the other store know of the sale. It could say that it does not know.
That fix is left to try, and no attempt has been made: keep the forgotten store's name and the released allowances in the new count, and fail at a hub whose frozen root may be older than their last sales.
It needs a rule for when that doubt ends. A forgotten holder that cannot reach the ledger sells on up to its cap, and a store that is really lost can never be shown.

Tests, expected to fail: `a_new_store_does_not_vouch_for_a_forgotten_one_that_sold_on` and `a_new_count_does_not_vouch_for_a_member_that_was_killed_before_it_reported`.
