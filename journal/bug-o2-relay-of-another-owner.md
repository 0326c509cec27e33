# One hub's owner gets its key listed as a relay of another's hub

State: open
Found by: a trial of the operator's procedures

It was shown on the real programs, and takes an attacker. No fix has been tried yet.

`test_set_relays_does_not_list_another_owners_key` in `tests/scenarios/test_fleet_commands.py` shows it.
