# A receipt that was repeated after its root stayed open, so a test failed now and then

State: fixed
Found by: a run of the provider tests on a busy machine
Cost: None.

`no_more_than_the_cap_is_served_until_a_root_makes_room` once waited in vain for its receipts to be dropped. No money was at risk.

The store logged a retried receipt again, although it counted its step once. If the first copy had been checked against a root meanwhile, the second was open. It added nothing to the takings, so nothing checked it before the hub's next root, and an idle hub posts none.

The store now leaves out a repeat of a step whose receipt it has logged.

The test is `a_retry_does_not_reopen_a_receipt_that_a_root_holds`.
