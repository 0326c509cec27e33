# A paused `accept` or watcher can stop a gateway that shares its file

State: open
Symptom: If `accept` or a lone watcher is paused in the middle of a write to a gateway's file, that gateway takes no payments until the command goes on or ends.
Found by: a tester of the clients

SQLite has one writer at a time, and nobody can take the lock from a process that is paused with it. [The gateway waits](../gateways/paused-process-ends-the-gateway.md) and loses nothing, and [`exit`](../gateways/paused-exit-stops-a-gateway.md) no longer writes. These two must.

| Option | Outcome |
|---|---|
| Refuse to run beside a gateway | A provider has one store, so it could take no bare voucher without PostgreSQL. |
| The gateway wakes or kills the holder | It would undo an operator's pause, and cannot reach another user's process or a frozen container. |
| The commands send their writes to the gateway | This is the cure. It needs a new protocol for every kind of write, and was not built. |

Test, expected to fail: `test_a_gateway_sells_beside_an_accept_that_is_paused_in_a_write`.
