# A paused `accept` or watcher can stop a gateway that shares its file

State: fixed
Found by: a tester of the clients
Cost: Neither command runs on a file that a gateway sells from. A provider that also takes bare vouchers registers twice.

If `accept` or a lone watcher was paused in the middle of a write to a gateway's file, that gateway took no payments until the command went on.

SQLite has one writer at a time, and nobody can take the lock from a process that is paused with it. [The gateway waits](../gateways/paused-process-ends-the-gateway.md) and loses nothing, and [`exit`](../gateways/paused-exit-stops-a-gateway.md) no longer writes. These two had to.

| Option | Outcome |
|---|---|
| Refuse to run beside a gateway | **Chosen,** once [a store took only one kind of payment](../../decisions/one-door.md). Both refuse before their first write, and a watcher ends within a second of a gateway's start. |
| The gateway wakes or kills the holder | It would undo an operator's pause, and cannot reach another user's process or a frozen container. |
| The commands send their writes to the gateway | It needs a new protocol for every kind of write, and was not built. |

A watcher that was paused in a write before a gateway starts still holds up that start.

Tests: `test_neither_accept_nor_a_watcher_asks_for_the_write_lock_of_a_gateways_file` and `test_a_watcher_ends_when_a_gateway_starts_on_its_file`.
