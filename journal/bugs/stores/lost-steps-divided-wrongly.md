# If several answers for one pair are lost, `accept` cannot always tell how their sum divides

State: fixed
Found by: the repair of a lost step that took a later one
Cost: `accept` and `Keeper::submit` wait for the disk once more, before they send a voucher. Their callers must handle the outcome `undivided`.

A pair stood at 100. The answers to its vouchers with no price for 110 and 130 were lost, and the hub could no longer repeat them. Asked about the upper one first, `accept --attempt` reports 30, and then 0 for the lower. The hub had receipted 10 and 20.
The payer gets work for all that it paid, and no more. Gateways are not affected, since they give credit for the sum.

No rule can be right. Suppose that the lower voucher had been lost on its way to the hub. The hub then receipts the upper one as a step of 30, and the answers above are the true ones.
The provider sent the same and heard nothing in both histories. The root holds 130 in both, and the only record of the difference was the hub's. So it does not help to write the attempts down, or to wait until both are asked about: that gives 10 and 20 in the second history too, where it is wrong.

With prices it takes vouchers that overlap. Of the steps 0 to 10, 10 to 30 and 0 to 30, the hub accepted either the first two or the third, and the root is the same. Whichever is asked about first is paid.

What can be known is now used. `accept` writes each attempt down before it sends it, and keeps it for a day. An attempt gets nothing if no other can follow it, and an overlapping one leads to the pair's total.
So if only the first and the third were sent, the third is paid. Before, the first got 10 if it was asked about first, and the third was called short.
Where several attempts fitted, `accept` at first named them, but still reported an amount for the one that was asked about. That was a guess.

**The fix.** A live hub still knows the pair's newest step, so it is asked for that. A first form overlooked this, and an independent test found it. Attempts that are still in doubt form a group, which the pair's record keeps for good. Its whole range is recovered as one step under one id, and each member is told that sum as `undivided`. `Keeper::submit` writes its attempts down by itself, and one that goes unanswered is kept for 90 days, since a hub is frozen only after a day.
Allowing only one undecided voucher for each pair would prevent the doubt. It was not built, because a pair could then have only one voucher on its way.

Tests of the true division, which now write their attempts down: `the_upper_of_two_lost_steps_with_no_price_is_owed_only_its_own_part`, `of_lost_steps_that_overlap_only_those_that_the_hub_accepted_are_owed`.
Tests of the sum, where a later step hides it: `two_lost_steps_with_no_price_are_owed_their_sum_once_and_a_later_one_its_own`, `lost_steps_that_overlap_are_owed_their_sum_and_none_of_the_next_one`.
Other tests: `accept_pays_the_one_overlapping_step_that_fits_and_says_when_several_do`, `an_attempt_is_displaced_only_if_nothing_can_follow_it_and_another_explains_the_total`, `groups_that_two_processes_form_never_share_a_total`.
