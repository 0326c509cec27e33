# The benchmark counted a voucher as unserved if its refusal for want of funds was lost

State: fixed
Found by: a failure of the test `a_loss_of_power_on_a_hub_of_one`
Cost: None in the hub. While a short payer's top-up lands, the benchmark no longer notices that one of its resent vouchers was overtaken.

The test failed in about one run of twelve, with 15 to 71 unserved vouchers and no violation. A trace showed why. The hub refused some vouchers of a pair as over the limit, a top-up landed, and it accepted a later one. Then it lost power before any of those answers had left.
When they were sent again, the earlier vouchers were `Superseded`, and the client said that their outcome was unknown. Both are true, and a first copy's refusal leaves no record from which the hub could repeat it.

So the test was wrong. Had the first answer arrived, it would have counted those vouchers as unfunded. It now does so if the voucher has no price, its outcome is unknown, its payer was short, and the top-up can have landed while it waited. Every other superseded voucher is still unserved.
A tester checked the change, agreed that the old test was wrong, and asked that such a voucher must not have been accepted. The chain of receipts now shows that.

We first suspected that a missed void made the hub put the voucher off, and had the hub's welcome carry its count of voids. The test still failed in 4 runs of 88, and the traces showed no `Again`, so that change was dropped.

The tests of the rule are `a_superseded_voucher_is_unfunded_only_if_a_short_payers_top_up_met_its_lost_answer` and `a_voucher_that_counts_as_unfunded_must_not_have_been_accepted`.
