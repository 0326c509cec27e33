# One silent name server stopped roots, failovers and new connections

State: fixed
Found by: a tester of the core
Cost: While lookups are slow, a connection to a name waits 0.1 s, and may first go to the name's old address.

In a fleet with host names, the first of two name servers was silent, so every lookup succeeded after 5 s. A leader's death then gave no receipt in 40 s. With no other fault, the hub posted no root, its lease ended, and a stranger froze it.

Each connection looked its name up afresh, inside a timeout of 1 to 5 s, and remembered nothing. So the answer always came just after it had been given up.

`host::tls::names` now runs one lookup for each name on a thread of its own, which outlives the caller, and keeps the last answer. A caller uses that answer if a new one fails or takes over 0.1 s.
A name's addresses are also tried side by side, 250 ms apart, since a silent first address hid the others for good.

A tester of the fix found that a gateway's failover still took 12 to 16 s if each machine had its own name, since the spare relays and replicas had never been looked up. A client now looks every name up when it learns of it (`Net::prepare`).

The unit tests in `names.rs` and `tcp.rs` show the first two, and `every_address_that_a_failover_may_need_is_prepared` in `crates/cli/tests/e2e/relays.rs` the last.
