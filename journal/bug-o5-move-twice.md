# `move`, run twice, deposits twice

State: open
Found by: a trial of the operator's procedures

It was shown on the real programs, and takes one slip. No fix has been tried yet.

`test_two_moves_deposit_the_money_once` in `tests/scenarios/test_payer_commands.py` shows it.
