# The check of the promises took "outcome unknown" for a refusal

State: fixed
Found by: the check of the promises, on seed 95852
Cost: None.

The database crashed between a call's work and its charge. The gateway answered `settlement_pending`, as it should, and was then replaced, so the call ended uncharged. B13 reported work on an order that was refused.

**The fix.** B13 already counts an order as taken if it spans its work and a fault of its own instance's store, and is told that the call is closed. That now holds too if it is told that the store did not confirm its charge. A review found that the first form, for any `settlement_pending`, also let through an order that was pending at its hub. With no such fault, or outside the order's time, it still breaks B13.

A second review asked that the store be shown to have taken that order. G4 demands it: at the end the store must give a bill for each call that was worked for and not answered. A facilitator and a lost store cannot be asked, and a call that its API failed is not.

Test: `test_a_closed_call_was_begun_only_by_an_order_that_spans_its_work_and_a_fault_of_its_instance`.
