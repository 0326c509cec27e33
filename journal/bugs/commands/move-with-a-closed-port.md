# `move` did not finish if the hub's public port was out of reach and its epochs were long

State: fixed
Found by: a tester of the fixes
Cost: A repeated move that gets no answer from the hub fetches one more proof, and may read the hub's feed since the account opened, for up to 15 s.

With epochs of 35 s, four runs in a row each paid a fee, called the hub down, and exited with 3, while the hub posted roots. The money stayed in the old account.

Each run sent a new request, and gave up 12 blocks after the newest root without collecting what was released for earlier requests.

A move that would give up now looks at the newest root. If that has emptied the account, its own request can release nothing, so it goes on. Without the hub's record, the feed proves that the money is a move's, if the account has never requested a plain withdrawal.
Otherwise the move collects the money to the key, advises `deposit` and exits with 3. The first run may still give up, and now advises running it again after the next root.

Waiting until the hub may be frozen was considered, but a move at a dead hub would then say nothing for a day.

Tests: `without_the_hub_a_move_takes_an_earlier_release_only_if_no_withdrawal_was_requested`, and the scenario `test_a_move_finishes_with_a_closed_port_and_long_epochs`.
