# A body that failed behind Hono's middleware was charged

State: fixed
Found by: an independent test of the plug-ins
Cost: The plug-in relies on a detail of Hono, which the test pins.

That middleware answers 402 in the body's place, and neither settles nor cancels. The plug-in renewed the call as running, and in the end confirmed it.

It now sees the error being put in place and stops renewing, so the payer takes the call back after the route's `maxTimeoutSeconds`. Behind any other middleware, [a forgotten call is no longer confirmed](middleware-hides-a-failure.md).

The test is `test_a_body_that_fails_behind_hono_is_not_charged`.
