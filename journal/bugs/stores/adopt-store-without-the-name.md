# `adopt-store` gave wrong answers for a store that the ledger did not name

State: fixed
Found by: a tester of the operator's procedures
Cost: A store that was adopted while it had no name pays one more fee when it is named.

1. A store was forgotten, and then adopted on another machine. The files that stayed behind still started, and credit that had been spent bought work again. Only a named store can record its position, so the new generation was not on the ledger for ten minutes. It is now recorded as soon as the store is named.
2. The command said that a holder's backup would take payments, and the gateway then refused it. It now fails if the ledger names another store, unless this one is a member's.
   At first it then adopted nothing, so a former holder that had moved could never join. It now adopts the store, and says what else it needs.

Tests: the scenarios `test_files_left_behind_are_old_after_forget_store_and_adopt_store`, `test_adopt_store_does_not_vouch_for_a_backup` and `test_a_former_holder_can_move_and_join`.
