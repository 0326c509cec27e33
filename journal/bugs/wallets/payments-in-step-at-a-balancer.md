# Parallel payments could keep each other at the wrong instance until they failed

State: fixed
Found by: `test_an_early_end_raises` in `tests/interop`, on a busy machine
Cost: From its second repeat, a payment at the wrong instance pauses for a random time, whose limit grows by 10 ms each time.

A call ended with "a payment got status 409, and no settlement", which means that 33 requests in a row reached the wrong instance. The wallets repeated such a request at once. Behind a load balancer that takes turns, two requests for different instances can then alternate, so that each always gets the other's. We inferred this from the error and showed it in a model, and did not trace the failed runs.

The random pause breaks that order. The tests are `test_two_payments_do_not_keep_each_other_at_the_wrong_instance` in Python, and "a payment that keeps reaching the wrong instance is repeated at uneven intervals" in TypeScript. The second was also seen to fail with the code from before the fix.
