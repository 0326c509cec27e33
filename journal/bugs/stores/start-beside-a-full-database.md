# An instance that started beside a full database exited

State: fixed
Found by: an independent test of a fleet under load
Cost: An instance waits for a server with a lasting internal error too, and logs why.

It ended with `could not write init file`, where it should have waited.

**Cause.** PostgreSQL reports that at a login as an internal error, and only errors of connections, resources and shutdowns counted as passing.

**Fix.** Internal and system errors count too.

Test: `test_an_instance_waits_for_a_server_that_fails_each_login_as_on_a_full_disk`.
