# After another store had held the count, a payment whose answer was lost was decided wrongly

State: fixed
Found by: a tester of the operator's procedures
Cost: After a change of holder, a payment that was open and would get less than its pair shows stays undecided until the previous holder's store joins, or for an hour. If that store never joins, the payment then gets no credit, even where the new holder's own earlier count would have given it. A member's report has one more field, in version 5 between instances and the store's format 9.

1. An answer was lost, and both instances were stopped. After `forget-store` the member held the count and the holder joined it. The hub was frozen, so it could not repeat the receipt. The payer had paid 500, and had work or credit for 250.
2. `accept` sent a voucher that the hub never saw. Another store then held the count, and sold 250 to that payer. Back at the first store, `accept --attempt` called the voucher paid, out of that sale.

**The cause.** Open payments share the earnings that the previous count could not account for. A store knew only its own previous count. In the first case it had none, and in the second that count knew nothing of the other store's sales.

**The fix.** A former holder that joins a count now hands over what its own count accounts for. The holder takes that only from the store that the ledger named before it, and a backup hands over nothing.
Until then no earnings from before the count are given as credit, and the payments that would need them wait.

**The limits** are those of [a lost store](replay-of-a-step-that-the-holder-never-saw.md). Of a store that does not join the new count, only [the tally that the old holder had saved](tallies-not-handed-over.md) is known. So join every store that is not lost, within the hour.

Tests: the scenarios `test_a_lost_answer_keeps_its_credit_when_the_instances_swap_roles` and `test_accept_does_not_recover_a_step_out_of_another_stores_sale`.
