# A mistaken `count_address` on the named store wiped its count

State: fixed
Found by: a tester of the operator's procedures
Cost: A member looks the provider up on the ledger when it starts.

A store that joins a count drops its own, before any holder has answered. For the holder's store that lost the exposure so far, and every member's allowance.

The store that the ledger names now refuses to start as a member, and says what to do.

Test: `the_named_store_does_not_join_another_count`.
