# `set-relays` lists a stolen key again

State: open
Found by: a trial of the operator's procedures

It was shown on the real programs, and takes an attacker. No fix has been tried yet.

`test_set_relays_does_not_list_a_key_again_that_was_taken_off` in `tests/scenarios/test_fleet_commands.py` shows it.
