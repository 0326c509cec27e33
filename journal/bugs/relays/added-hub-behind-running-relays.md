# Running relays cannot reach an added hub whose public port is closed to them

State: fixed
Found by: a tester of the operator's procedures
Cost: A relay has one more thread, which reads its configuration every second. The operator must still add the hub's lines to each relay's file.

After `fleet add-hub`, with the new hub's public port out of the relay's reach, `accept` at that hub exited with 3. No answer was wrong, and other hubs are not affected.

A relay read `private_addresses` from its configuration only when it started, and the ledger lists only public addresses. So a hub could not be added behind relays without a restart, as the manual promised.

A relay now reads that table again while it runs, and [the manual](../../../docs/operations.md#adding-a-hub) has the step of adding the lines. If the file cannot be read, the relay warns once and keeps its table.
A hub could instead list its private addresses on the ledger, but that changes a format and makes them public.

Test: the scenario `test_a_running_relay_reaches_an_added_hub_whose_public_port_is_closed`.
