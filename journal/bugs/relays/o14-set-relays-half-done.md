# The documented `set-relays` changed one hub and failed at the other

State: fixed
Found by: a trial of the operator's procedures
Cost: None.

`fleet write` makes an owner's key for each hub, and the document's command named two hubs with one key. It changed the first, failed at the second, and never printed the new relay's folder.

The command now checks that the key owns every named hub before it changes anything, and prints each folder as it makes it. The document's example names one hub.

`test_set_relays_changes_all_the_hubs_that_it_names_or_none` in `tests/scenarios/test_fleet_commands.py` shows it.
