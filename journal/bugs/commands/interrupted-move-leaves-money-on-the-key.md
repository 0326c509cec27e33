# An interrupted move left its user to work out what to deposit

State: fixed
Found by: a reading of the documents
Cost: A move to a new account costs one more fee. One that overlaps an earlier withdrawal waits for one more root, and a partial withdrawal fails during a move.

Only the running command knew where its payout began. A second run could say that money was on the key, but not whether it was the move's.

Now [the record of a move](../../decisions/record-of-a-move.md) holds that place, and any later run deposits exactly what is due.

Tests: `test_a_move_is_finished_without_the_hubs_record` and `test_a_move_whose_hub_closes_midway_is_finished_at_another`.
