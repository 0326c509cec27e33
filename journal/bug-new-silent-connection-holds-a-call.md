# A silent connection to a sound database holds calls for 15 s

State: open
Symptom: If an instance's connection to PostgreSQL falls silent while new ones work, the calls that reach it in the next 5 s wait up to 15 s.
Found by: listing [every wait on a call's way](bug-new-calls-return-to-an-instance-that-cannot-sell.md)

A firewall that forgets a connection does this. The probe finds the same primary, takes it for slow, and lets the statement use all of its patience. The instance is not ready after 5 s, so later calls go elsewhere.

The probe could ask `pg_stat_activity` whether the statement is running. But a session also looks idle while a large answer is still on its way there, so that alone would fail commits on a narrow link. It has not been tried.

Test: `test_a_connection_that_falls_silent_holds_no_call_for_10_s`.
