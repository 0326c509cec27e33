# One validator of four, or another hub's key, stopped a hub's roots

State: fixed
Found by: the review of the ledger, settlement and validators, and the review of everything that listens on the network
Cost: A buffer that changes by 16 KiB updates two more maps. The effect on speed has not been measured.

The attacker opened many connections to an honest validator. In one form each held a buffer of 256 KiB. The budget was spent, and the listener closed the largest connection, which was always the hub's offer.
In the other form each sent one turn's worth of TLS key updates, and the hub's connection waited behind them all. No root landed while the attack lasted.

Both bytes and turns were shared between connections. They are now shared between callers: the listener closes the largest connection of the caller that holds the most, and the schedule has [two levels](../relays/s5-many-connections.md).

`a_validator_that_spends_anothers_bytes_does_not_stop_roots` and `a_validator_that_spends_anothers_time_does_not_stop_roots` in `tests/attacks/listener/callers` show it.
