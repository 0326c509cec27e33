# A `move` that is run again after a top-up moves only the top-up, and reports success

State: open
Found by: a tester of the fixes

A move was killed while it waited for a root, and the account was topped up with 5,000. The second move collected 1,005,000, deposited 5,000, and did not say that the rest was on the owner's key. No money is lost.

This came from [leaving a withdrawal's money](bug-new-move-takes-a-withdrawal.md). A move takes uncollected money for a withdrawal's if the account is not empty, and a top-up makes that false. It also cannot tell an earlier move from a withdrawal of everything, whose money it takes.

The fix left to try is for a move to ask for an amount of its own, to look the recent requests up in the feed, and to say what it left on the key. That was written and its unit tests pass, and it has not been run against a fleet.

`test_a_move_that_is_run_again_after_a_top_up_moves_everything` in `tests/scenarios/test_payer_commands.py` shows it.
