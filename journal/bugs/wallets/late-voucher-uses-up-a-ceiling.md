# A voucher that landed after its wallet had taken it for lost used up another call's ceiling

State: fixed
Found by: a tester of the gateway
Cost: In one of 40,000 random histories a hostile site got more than before, within the sum of the calls' ceilings.

One call's voucher was 3 s late. Another call's `due` was refused as early, so the wallet signed the late voucher's totals again for that `due`. The late voucher landed just before it. The `due` was refused as underpaid, and still counted those totals. A call worth 4,000 under a ceiling of 4,500 was charged its first payment, and failed as `over_ceiling`.

A refused step handed its totals only to open steps, and a step that is taken for lost is not open. Both wallets now remember such steps until they end. If a refusal shows that one has landed in the refused step's place, the totals are counted as if it had been answered as paid. Nothing moves if a copy of the refused step, or another step with the same voucher, may be what landed.

[Other orders of events](vouchers-out-of-order-use-up-a-ceiling.md) are left.

The tests are the scenario `test_a_voucher_that_lands_after_it_was_taken_for_lost_does_not_use_up_a_ceiling`, and the three cases in `sdk/wallet-cases.txt` from "A step that was taken for lost". The third holds with and without the fix.
