# One hub's owner got its own key listed as a relay of another owner's hub

State: fixed
Found by: a trial of the operator's procedures
Cost: A relay's line in the fleet file has a `key`, and `set-relays` writes to that file.

Hub 1's owner listed a key of its own at the address of hub 0's relay. At hub 0's next `set-relays`, that key replaced the true one.

The command took a relay's key from the newest live hub that listed its address, whoever owned that hub.

It now lists only the keys in the fleet file, and makes a new key for a line that has none. It refuses such a line if one of the named hubs lists a relay at that address, so an old copy of the file cannot cut running relays off.

`test_set_relays_does_not_list_another_owners_key` in `tests/scenarios/test_fleet_commands.py` shows it.
