# One model's stalled server held up every other model's large answers

State: fixed
Found by: an independent test of the gateway
Cost: A gateway reads three answers of over 64 KiB from one server at once, where it read four.

Four slots bound the memory of whole answers. Each is held while its server sends, so a server that stalled within four answers had them all, for up to `upstream_timeout_s`.

One origin may now have at most three, however many models it serves. Four slots for each server were rejected, since the bound on memory would have grown with their number. So two servers that stall together can still hold up a third.

Test: `test_a_stalled_server_does_not_hold_up_another_servers_large_answer`.
