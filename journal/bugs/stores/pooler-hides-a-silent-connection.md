# Behind a pooler, a silent connection to a sound database held calls for 15 s

State: fixed
Found by: an independent test with pgbouncer
Cost: Each connection holds one advisory lock. Only the probe of a statement that has taken 2 s reads `pg_locks`.

[The probe](silent-connection-holds-a-call.md) asked whether the connection's process had work. The pooler had handed that process to another client, often the probe itself, so it looked busy.

A session now marks itself with an advisory lock on a random number, and the probe looks for that. A pooler's reset releases it. `application_name` would do the same, but belongs to the operator.

Test: `test_a_silent_connection_to_a_pooler_holds_no_call_for_10_s`, whose proxy resets each process and keeps it busy.
