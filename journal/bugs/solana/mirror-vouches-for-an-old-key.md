# A mirror without the history vouched for a key that 0.2.0 had replaced

State: fixed
Found by: the repair of [the mirror that needed all history](mirror-needs-all-history.md)
Cost: Through such a mirror, a gateway needs `payee` in its file, and `facilitator` and `accept` need `--payee`.

A client asks whose a hot key was first, and sells under no other provider. A mirror that had [lost the history](feeds-are-lost-with-the-history.md) answered "nobody's". So a gateway with a new store, which still listed a key that 0.2.0 had replaced, sold for the thief who had registered it.

The mirror now answers `NoHistory`, for every key, since the accounts show no difference between a thief's and an honest one. We had rejected that because no provider could then claim. But only selling needs the answer: `claim`, `exit` and the other commands go on without it. And a seller needs no history if it knows its payee, which the thief cannot copy without paying it.

Tests: `without_the_history_no_client_acts_for_the_thief_of_an_old_key`, `without_the_history_only_a_key_that_the_earlier_release_replaced_is_forgotten` and `test_a_key_is_registered_only_with_a_payee_and_sells_only_for_the_one_that_is_expected`.
