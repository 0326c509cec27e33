# A silent connection to a sound database held calls for 15 s

State: fixed
Found by: listing [every wait on a call's way](../gateways/calls-return-to-an-instance-that-cannot-sell.md)
Cost: On a link that needs over a second for a statement or its rows, the statement may be sent twice.

A firewall that forgets a connection does this. The probe found the same primary, took it for slow, and let the statement use all of its patience.

The probe now asks `pg_stat_activity` whether the connection's process has work. If it has had none for a second, the statement is repeated on a new connection, which is safe since commits are numbered.
A session also looks idle while a large answer is on its way there. So a commit with over 64 KiB of answers, and every second try, still has all of its 15 s.

Test: `test_a_connection_that_falls_silent_holds_no_call_for_10_s`.
