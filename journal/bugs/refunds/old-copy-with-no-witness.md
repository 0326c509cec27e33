# A copy of a store passes if it contains every live hub's anchor

State: limit
Symptom: If a gateway's machine or database goes back to a moment after which no anchor has reached a hub, payers can spend again what the calls then under way, and later sales with vouchers, took from their credit. If all of a payer's hubs have frozen, it can spend the copy's credit again.
Cost: Credit alone buys nothing, and is not refunded, while one of its signer's hubs is down and not frozen.
Found by: the design of [the marks](../../decisions/marks.md)

**The bug.** A copy passed whenever the replicas or relays that had its later marks were away or had lost them, and no sale waited for its mark. All of the copy's credit could then be spent or refunded again.

**The fix.** Hubs keep [anchors](../../decisions/store-anchors.md) in their logs, and credit is spent without a voucher only after a new one. A copy that starts while no hub answers therefore sells nothing from credit alone, and stops when a hub returns.

Two remainders are limits. [The model](../../../crates/testing/model/src/copies.rs) holds their bounds, and finds a loss if either is dropped.

**B: nothing later was anchored.** Restoring a store to the middle of a call leaves the same bytes, at the store and at the hub, as a power cut at that moment. After a power cut the call's funds must go back to the payer, so they do after the restore too, although the work was done.
A sale with a voucher waits for no anchor, so the same holds until the next one, which leaves within a second. A process waits once at each hub before it spends older credit beside a voucher, so a copy that starts unchecked gains nothing there.
A running copy that has had an anchor taken, and has then been overtaken by another, does not wait again. It can sell with vouchers until its next anchor is refused, which its first such sale sends. The hub could tell that case, but only if every such sale waited, and the design rules that out: a stream must not stall with its anchors, and an anchor for each sale would nearly double a hub's log. Without that wait, a voucher's receipt is the same whether or not its copy was overtaken. So this part is a limit of that rule, and no impossibility without it.
The bound is what those calls took from the copy's credit. A store that catches up from an attempt id adds the credit in that id.

**C: every hub of the signer has frozen.** Its anchors are gone with the hubs' replicas. The copy then looks just like a store that has only restarted, whose credit must outlive its hubs.
The bound is that signer's credit in the copy, with any that it has caught up on. A start still asks a frozen hub whose replicas run, and later sales are anchored at the lowest live hub.

A store keeps its last 256 runs, and takes an anchor from before those as contained. A copy that has gone its own way gets that far only by 256 starts, each with a sale, at which that anchor's hub never answered.

In all cases no payer is charged more, and the ledger lets no refund be paid twice.

Tests of the fix: `test_a_copy_sells_no_spent_credit_although_no_hub_answers_at_its_start`, `test_a_voucher_of_one_unit_unlocks_no_credit_that_another_copy_has_spent` and `test_a_copy_sells_no_spent_credit_although_its_hub_has_restarted`.
`test_a_copy_from_the_middle_of_a_call_sells_no_spent_credit` is expected to fail. `test_a_copy_from_the_middle_of_a_call_sells_only_that_calls_price_again`, `test_a_running_copy_that_was_overtaken_sells_for_vouchers_only_until_its_next_anchor` and `test_a_copy_whose_hubs_have_all_frozen_sells_only_its_own_credit_again` hold the bounds.

Second readers [accepted B and C, and the overtaken copy under that rule](../../measurements/second-readings-of-the-losses.md#catching-up).
