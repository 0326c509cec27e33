# Pledged credit never goes back

State: fixed
Symptom: Pledged credit stays spendable, but **is never refunded,** even if the API's own fault caused the pledge.
Found by: a search of the project's own records
Cost: A cheat's allowance of unpaid work is renewed each day. Pledged credit that was asked for goes back by a second transfer, and so for a second fee. A rest of no more than the fee stays credit, as any such credit does.

In the test an API resets its connection within an answer whose price is 250. The call is free, and a refund then leaves 25 behind.

A pledge is all that bounds the work which a payer can have unpaid, and it is made only where a payer could have caused the ending. No fix was built, for these reasons:

| Way | Why not |
|---|---|
| Refund it when asked | The same money could start unpaid work again and again, for the ledger's fee. |
| Refund it after a long time | That turns the bound into a rate. And a restored backup's credit is pledged too, which would then be refunded twice. |

**How it ended.** The second way was built after all: [a pledge ends after a day](../../decisions/pledges-end.md), and restored credit is counted apart. Pledges from before the conversion may be a restore's, so they end only by being spent, or by `refunds --release`.

Tests: `test_credit_that_an_apis_crash_has_left_goes_back_whole`, `pledged_credit_goes_back_after_a_day_if_it_was_asked_for_or_is_idle` and `restored_credit_stays_pledged_whatever_passes_through_it`. The first used to ask for all at once, of a pledge below the fee. It now waits the day, in both stores, across a kill.
