# After a broken connection, Python ignored the caller's timeout

State: fixed
Found by: an independent test of the clients
Cost: A call that times out so may still be charged, like any other that times out.

A call with a timeout of 3 s took 31 s. Its retries got `meterline_running` at once, so no single read timed out. That wait now raises `ReadTimeout` once it has lasted as long as one read may.

Test: `test_the_callers_timeout_ends_the_wait_for_a_call_that_is_running`.
