# What a frozen hub left unpaid is held back from other payers' refunds

State: open
Symptom: If a frozen hub has left a sum unpaid and has no validator left, each payer with a receipt beyond its last root keeps that much as credit, unrefunded. So do all its payers, if the validators went before the provider's watcher saw the window end.
Found by: a review of [a fix](retired-hub-stops-refunds.md)

No payment that a hub never paid may become cash. Only a pair's leaf shows whose that was, and with no validator each payer was taken to be short by the whole sum.

**Fixed in part.** When the watcher retires such a hub, it notes the accounts whose receipts the last root lacks. All others are then refunded in full.

**What is left.** Those accounts still count as short by the whole sum, and so do all if the note was never made, or was lost by `migrate-store --to`. The epochs on the open receipts were considered in place of the leaves. But a dishonest hub chooses those, and other earnings can hide a receipt that its root left out, so a false receipt could become cash.

Tests: `test_a_sum_that_a_hub_left_unpaid_does_not_count_against_its_other_payers`, and, expected to fail, `test_an_unpaid_sum_spares_other_payers_although_the_validators_went_first`.
