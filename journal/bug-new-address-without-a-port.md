# `hub set-addresses` and `validator register` put an address without a port on the ledger

State: fixed
Found by: a tester of the operator's procedures
Cost: None.

`hub set-addresses nonsense` succeeded, and no new client could then reach the hub. Only the fleet file's addresses were checked. Both commands now make the same check before they send anything.

Test: `running_clients_follow_a_hub_to_new_addresses` in `e2e`.
