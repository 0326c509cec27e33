# The documented `set-relays` changes one hub and fails at the other

State: open
Found by: a trial of the operator's procedures

It was shown on the real programs, and takes plain use. No fix has been tried yet.

`test_set_relays_changes_all_the_hubs_that_it_names_or_none` in `tests/scenarios/test_fleet_commands.py` shows it.
