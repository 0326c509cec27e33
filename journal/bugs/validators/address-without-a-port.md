# `hub set-addresses` and `validator register` put an address without a port on the ledger

State: fixed
Found by: a tester of the operator's procedures
Cost: None.

`hub set-addresses nonsense` succeeded, and no new client could then reach the hub. Only the fleet file's addresses were checked. Both commands now make the same check before they send anything.

That check still accepted `:80`, `a:0`, `::1` and `http://a:80`. It now needs a port above 0, and a host that is an IP address or could be a name. It looks no name up.
The fleet file may still have such an address where nobody dials it: for a lone replica's peers, or as a private port in a fleet without relays.

Tests: `only_an_address_that_can_be_dialled_is_accepted`, `a_fleet_may_have_port_0_only_where_nobody_dials`, and `running_clients_follow_a_hub_to_new_addresses` in `e2e`.
