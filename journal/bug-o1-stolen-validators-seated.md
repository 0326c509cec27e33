# `add-hub` seats stolen validator keys in place of the honest ones

State: open
Found by: a trial of the operator's procedures

It was shown on the real programs, and takes an attacker. No fix has been tried yet.

`test_add_hub_does_not_seat_stolen_validator_keys` in `tests/scenarios/test_fleet_commands.py` shows it.
