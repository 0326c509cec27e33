# `exit` and `claim --watch` opened a new, empty store, said that nothing was unpaid, and presented no receipt

State: fixed
Found by: the review of the provider's side
Cost: One more lookup on the ledger for each command. Beside a gateway, `statement` and `sales` now need `--receipts`.

A gateway had sold a call that no root held when its hub died. `exit`, run as documented, created a store beside the key, printed that 0 was unpaid and exited with 0. The payer was refunded that money.
A mistyped path did the same, and so did a new key file after `replace-key`.

The commands created a store wherever they found none. Only a payment compared it with the store that the ledger names.

Now every program compares them first (`crates/keeper/src/naming.rs`), creates no file if the ledger names a store, and says which one it wants. A running watcher checks again each minute.
Two other stores have receipts that nobody else can present, so they are let through: a member's, and one that was replaced. With the second, `exit` presents and then fails.

Tests: `whatever_is_given_the_wrong_store_names_the_right_one_and_changes_nothing` and `a_member_and_a_store_that_was_replaced_can_still_present_their_receipts`.
