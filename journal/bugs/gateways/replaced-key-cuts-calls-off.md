# A gateway whose key was replaced cut off the calls that were under way

State: fixed
Found by: a tester of the fixes
Cost: Such a gateway can take 10 s longer to end.

It [must stop](../stores/watcher-after-replace-key.md), and did so at once, as it does when its store fails. Payers had credit for the calls that broke, and the provider lost that work.

Its store is sound, so a gateway or a facilitator now stops as it does at a signal, and then exits with the error. A call that needs another payment still breaks, since hubs no longer listen to the old key.

The test is the scenario `test_a_gateway_whose_key_was_replaced_finishes_the_calls_that_are_paid_for`.
