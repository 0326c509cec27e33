# `move` empties the working account and leaves the frozen deposit

State: open
Found by: a trial of the operator's procedures

It was shown on the real programs, and takes plain use. No fix has been tried yet.

`test_move_takes_the_frozen_deposit_and_not_the_working_one` in `tests/scenarios/test_payer_commands.py` shows it.
