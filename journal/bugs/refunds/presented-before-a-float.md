# Credit that was presented before its provider had a float could not go back

State: fixed
Found by: a review of [refunds from the float](../../decisions/refunds-from-the-float.md)
Cost: One fee at a gateway's first start, which also [locks the counts of refunds](thief-inflates-a-count.md).

The ledger notes a presented total for refunds only if the provider has a float, and no root proves that total. The watcher sets the target before it presents. But presenting has a deadline, so it went ahead if the hot key had no fee to spare, or if that took over 6 s.

A gateway now makes the float before its first sale. To set a target of 0 would have done that too, but it could land just after another instance's target or after `--fund`, and pass that money on to the payee. The lock moves nothing.

A key with no more than its 50 kept fees leaves that for later, and so does a store whose earlier refunds are being counted. A receipt that an earlier release presented is not noted either. Such an account can still get back as much as the last root shows it to have paid, and its credit stays spendable.

The test is `test_credit_that_was_presented_before_any_float_goes_back`.
