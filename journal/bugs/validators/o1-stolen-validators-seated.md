# `fleet add-hub` seated stolen validator keys in place of the honest ones

State: fixed
Found by: a trial of the operator's procedures
Cost: The fleet file must name every validator by its `key` before a hub is added.

A thief registered two stolen keys at the addresses of two honest validators. `add-hub` exited with 0, and the new hub had the thief's keys and no root.

A line of the fleet file without a `key` was looked up by its address on the ledger, and each validator sets that address itself.

No command looks a key up by an address any more. `fleet write` makes a copy of the fleet file with every validator's and relay's key in it, and `add-hub` refuses a line without one.
Refusing only an address that two keys claim was considered. It fails if the honest validator has moved, or if the thief is first.

`test_add_hub_does_not_seat_stolen_validator_keys` in `tests/scenarios/test_fleet_commands.py` shows it.
