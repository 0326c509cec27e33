# A hub that is added after the only one was frozen gets no relays

State: open
Found by: a trial of the operator's procedures

It was shown on the real programs, and takes plain use. No fix has been tried yet.

`test_a_hub_that_is_added_after_a_freeze_gets_the_relays` in `tests/scenarios/test_fleet_commands.py` shows it.
