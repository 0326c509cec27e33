# One silent name server cut gateways off from PostgreSQL

State: fixed
Found by: a test of restarts and shortages
Cost: A process's first connection to a host name waits for its lookup, beyond `connect_timeout`.

The store's URL had a host name, and the first of two name servers was silent, so each lookup succeeded after 5 s. Open connections went on, but no new one succeeded. A redeployed instance was never ready, `books` exited with 1, and after a restart of the database no instance sold.

An attempt had 4 s in all, including its lookup, and no answer was remembered. [The same fault](../gateways/silent-name-server.md) had been fixed for nodes alone. The store now uses [the one dialler](../../decisions/one-dialler.md), and its limit leaves out a name's first lookup.

Test: `test_a_silent_name_server_does_not_cut_instances_off_from_their_database`.
