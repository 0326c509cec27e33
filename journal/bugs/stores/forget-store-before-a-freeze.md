# `forget-store` hid a receipt in three more ways

State: fixed
Found by: a tester of the operator's procedures
Cost: While any hub posts no root, `forget-store` needs the old store or `--lost`.

It only warned of a hub that was down and not yet frozen. It took a member's store for the holder's. And a gateway that was left running sold on with no name on the ledger.
In each case a later `exit` opened an empty store, and said that nothing was unpaid.

It now refuses unless the named store itself shows no open receipt at such a hub. A running holder that finds its name gone starts a new count and names itself again. It looks once a minute, and [when it stops](holder-stops-unnamed.md).

Tests: the scenarios `test_forget_store_just_before_a_freeze_does_not_hide_a_receipt`, `test_forget_store_does_not_take_a_members_store_for_the_holders` and `test_a_gateway_that_outlives_forget_store_is_not_left_unnamed`.
