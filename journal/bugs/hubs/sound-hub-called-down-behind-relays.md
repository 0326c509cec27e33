# With a hub's public port closed to providers, `claim --wait` said that a sound hub was down

State: fixed
Found by: a tester of the clients
Cost: At a hub with relays, a provider's command takes up to 15 s longer to say that the hub is down. `overdue` moved from the library's `Client` to its `Provider`.

The manual allows closing that port. With epochs of 30 s, `claim --wait` then exited with 1. With epochs of 100 s, `forget-store` did not wait for the root.

To [tell a long epoch from a fault](../stores/waits-ignore-the-epoch.md), the commands asked only the replicas' public ports. If no replica answers there, a provider now asks through the relays.

Test: the scenario `test_commands_wait_for_a_long_epoch_behind_relays`.
