# Running relays cannot reach an added hub whose public port is closed to them

State: open
Found by: a tester of the operator's procedures

After `fleet add-hub`, with the new hub's public port out of the relay's reach, `accept` at that hub exited with 3. No answer was wrong, and other hubs are not affected.

A relay reads `private_addresses` from its configuration when it starts, and the ledger lists only public addresses. So a hub cannot be added behind relays without a restart, as the manual promised.

[The manual](../docs/operations.md#adding-a-hub) now has the missing step, which is to add the lines and restart the relays one at a time. No fix has been tried. One would be for a hub to list its private addresses on the ledger, which changes a format.

Test: the scenario `test_a_running_relay_reaches_an_added_hub_whose_public_port_is_closed`. Its control takes the manual's step.
