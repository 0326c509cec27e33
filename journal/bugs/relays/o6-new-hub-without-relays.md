# A hub that was added after the only one was frozen got no relays

State: fixed
Found by: a trial of the operator's procedures
Cost: None.

The fleet file listed two running relays. `add-hub` exited with 0, and the new hub had none.

The command dropped each relay that no live hub listed, since it had no other source for the key. It now takes the keys from the fleet file, and refuses a line without one.

`test_a_hub_that_is_added_after_a_freeze_gets_the_relays` in `tests/scenarios/test_fleet_commands.py` shows it.
