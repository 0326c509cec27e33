# `accept --attempt` with no price reported 30 for a step of 10, and refused the next step

State: fixed
Found by: a tester of the operator's procedures
Cost: None.

The answers to a pair's steps from 100 to 110 and from 110 to 130 were lost. A payment with no price could be owed up to its voucher's total, so the first took both.

A step begins no lower than where an earlier one ended. It is now owed at most the distance from the nearest lower step that the store remembers.

If the upper of two adjacent lost steps is asked about first, [it is still owed both](lost-steps-divided-wrongly.md).

Test: `a_lost_step_with_no_price_does_not_take_what_a_later_one_is_owed`.
