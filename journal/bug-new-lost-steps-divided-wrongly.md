# If several answers for one pair are lost, `accept` cannot always tell how their sum divides

State: open
Symptom: If the receipts for several bare vouchers of one pair are lost, `accept` reports the right sum, but may divide it wrongly among them.
Found by: the repair of a lost step that took a later one
Cost: `accept` waits for the disk once more, before it sends a voucher.

A pair stood at 100. The answers to its vouchers with no price for 110 and 130 were lost, and the hub could no longer repeat them. Asked about the upper one first, `accept --attempt` reports 30, and then 0 for the lower. The hub had receipted 10 and 20.
The payer gets work for all that it paid, and no more. Gateways are not affected, since they give credit for the sum.

No rule can be right. Suppose that the lower voucher had been lost on its way to the hub. The hub then receipts the upper one as a step of 30, and the answers above are the true ones.
The provider sent the same and heard nothing in both histories. The root holds 130 in both, and the only record of the difference was the hub's. So it does not help to write the attempts down, or to wait until both are asked about: that gives 10 and 20 in the second history too, where it is wrong.

With prices it takes vouchers that overlap. Of the steps 0 to 10, 10 to 30 and 0 to 30, the hub accepted either the first two or the third, and the root is the same. Whichever is asked about first is paid.

What can be known is now used. `accept` writes each attempt down before it sends it, and keeps it for a day. An attempt gets nothing if no other can follow it, and an overlapping one leads to the pair's total.
So if only the first and the third were sent, the third is paid. Before, the first got 10 if it was asked about first, and the third was called short.
Where several attempts fit, `accept` says that it does not know which the hub accepted, and names them. It still reports an amount, since the payer would otherwise get nothing for its money.
Tests: `accept_pays_the_one_overlapping_step_that_fits_and_says_when_several_do` and `an_attempt_is_displaced_only_if_nothing_can_follow_it_and_another_explains_the_total`.

Tests, expected to fail: `the_upper_of_two_lost_steps_with_no_price_is_owed_only_its_own_part` and `of_lost_steps_that_overlap_only_those_that_the_hub_accepted_are_owed`. Each plays both histories, and gets the same answers in each.

**Why it is open.** The argument assumes that a second bare voucher is sent while the first is undecided. Allowing only one for each pair has not been tried.
