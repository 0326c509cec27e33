# If the answers to two adjacent steps with no price are lost, the upper one can be owed both

State: open
Found by: the repair of a lost step that took a later one

A pair stood at 100. The answers to its vouchers for 110 and 130 were lost, and the hub could no longer repeat them. Asked about the upper one first, `accept --attempt` reports 30, and then 0 for the lower. The hub had receipted 10 and 20.
The payer gets work for all that it paid, and no more. Gateways are not affected, since their payments have a price.

No rule can be right. Suppose that the lower voucher had been lost on its way to the hub. The hub then receipts the upper one as a step of 30, and the answers above are the true ones.
The provider sent the same and heard nothing in both histories. The root holds 130 in both, and the only record of the difference was the hub's. So it does not help to write the attempts down, or to wait until both are asked about: that gives 10 and 20 in the second history too, where it is wrong.

A caller that needs the division gives `--price`. The hub then accepts only that exact step.

Test, expected to fail: `the_upper_of_two_lost_steps_with_no_price_is_owed_only_its_own_part`. It plays both histories, and gets the same answers in each.
