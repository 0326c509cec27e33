# `set-relays` listed a stolen relay key again

State: fixed
Found by: a trial of the operator's procedures
Cost: None.

A relay was taken off the list, and later put back with the same command. The old key was listed again, and the thief's relay was let in.

So that it could be repeated, the command reused the key in a folder that was made for the same address. It could not tell a retry from a relay that had been removed.

It now writes each new key into the fleet file before it lists it, which is what makes a repeat safe. It never reads a key from a folder, and refuses a folder that exists. The file `address` in a relay's folder is gone.

`test_set_relays_does_not_list_a_key_again_that_was_taken_off` in `tests/scenarios/test_fleet_commands.py` shows it.
