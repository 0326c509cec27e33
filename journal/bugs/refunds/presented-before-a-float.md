# Credit that was presented before its provider had a float cannot go back

State: open
Symptom: If a provider presents a receipt before its float's target has ever been set, the credit of that receipt stays spendable, but is never refunded.
Found by: a review of [refunds from the float](../../decisions/refunds-from-the-float.md)

The ledger notes a presented total for refunds only if the provider has a float, and no root proves that total. The watcher sets the target before it presents. But presenting has a deadline, so it goes ahead if the hot key has no fee to spare, or if that takes over 6 s. A receipt that an earlier release presented is in the same position.

It takes a dead hub, and a provider that has never claimed with credit in its store, nor had 0.10 of credit for a minute. The account can still get back as much as the last root shows it to have paid.

**Not tried.** A gateway could set a target of 0 at its first start, for one fee.

Test, expected to fail: `test_credit_that_was_presented_before_any_float_goes_back`.
