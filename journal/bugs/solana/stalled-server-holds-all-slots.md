# One model's stalled server held up every other model's large answers

State: fixed
Found by: an independent test of the gateway
Cost: Each model server after the first can add 64 MiB to a gateway's memory.

Four slots bound the memory of whole answers. Each is held while its server sends, so a server that stalled within four answers had them all, for up to `upstream_timeout_s`.

Each origin now has one slot of its own, however many models it serves, and three more are common to all.

**Tried first.** One origin could have at most three of the four. That kept the bound on memory, but two servers that stalled together still held up a third.

Test: `test_a_stalled_server_does_not_hold_up_another_servers_large_answer`, with one stalled server and with two.
