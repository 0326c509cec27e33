# After `forget-store`, `exit` said that nothing was unpaid while another store had a receipt

State: fixed
Found by: the repair of `forget-store`
Cost: A holder stops selling after an hour without the ledger, and a member after an hour without its holder. If a hub's frozen root is older than three hours after a change of store, `exit` exits with 1 there, and so do `claim` and `statement` during its window. A lost member's allowance counts as not reported at such a hub for good. The store's format changed.

In both cases a hub was frozen, and `exit` with the named store took no account of a receipt that was in no root. So nobody presented it.

1. `forget-store` was run while the holder still ran, and a second store was named at once. The first sold 90, and was killed before it noticed. The ledger [remembers only the last name](holder-killed-unnamed.md).
2. A member sold within its allowance, and was killed before it reported. `forget-store --lost` released that allowance, and the warning that members had not reported went with it.

A new count cannot learn those amounts, so it now says that it does not know. A store remembers the one that was named before it, and a count remembers each released allowance until the same copy of that member's store reports.

A lost store can never be shown, so the doubt needs another end. A name and an allowance now last for an hour unless they are confirmed. An old count therefore sells for at most two hours, and a root that has seen a block three hours after its end holds all those sales.
Once a window has closed, nothing can be presented. `claim` and `statement` then only warn of the forgotten store, since they would otherwise fail for ever at every hub that ended before the change.

A dishonest hub may have left a lost store's receipt out of its roots. Only that store could show it, and its cap bounds the loss.

Tests: `a_new_store_does_not_vouch_for_a_forgotten_one_that_sold_on`, `a_new_count_does_not_vouch_for_a_member_that_was_killed_before_it_reported`, `a_forgotten_holder_and_its_member_stop_selling_within_an_hour` and `a_doubt_ends_with_the_report_of_the_same_copy_or_with_a_late_enough_root`.
