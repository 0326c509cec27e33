# Pledged credit never goes back

State: open
Symptom: Pledged credit stays spendable, but **is never refunded,** even if the API's own fault caused the pledge.
Found by: a search of the project's own records

In the test an API resets its connection within an answer whose price is 250. The call is free, and a refund then leaves 25 behind.

A pledge is all that bounds the work which a payer can have unpaid, and it is made only where a payer could have caused the ending. No fix was built, for these reasons:

| Way | Why not |
|---|---|
| Refund it when asked | The same money could start unpaid work again and again, for the ledger's fee. |
| Refund it after a long time | That turns the bound into a rate. And a restored backup's credit is pledged too, which would then be refunded twice. |

Test, expected to fail: `test_credit_that_an_apis_crash_has_left_goes_back_whole`.
