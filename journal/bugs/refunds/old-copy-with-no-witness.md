# A recent copy of a store passes if no witness has a later mark

State: open
Symptom: If a gateway's machine or database goes back to a recent moment, and the replicas or relays that witnessed its later sales are all away or have lost their marks, payers can spend that copy's credit again, or have it refunded.
Found by: the design of [the marks](../../decisions/marks.md)

Take two histories. In both a payer has credit, a snapshot is made, the hub is cut off, and the machine starts again from the snapshot. In the second, the payer spends its credit in between.
Only the payer knows the difference, so the gateway must act alike in both. In the first it has only lost power, and must come back by itself and honour credit at a dead hub. So that case has no fix.

**Built.** A replica now writes its marks to a file, so they outlast a restart of the whole hub. They also [outlast a new key and a freeze](../stores/marks-go-missing.md), and go to other hubs while a store's own is away.

What is left is a matter of cost. While no instance runs, marks are lost if all three witnesses are relays and restart, since relays keep nothing on a disk. So are those of replicas whose hub is frozen, and the newest of those that lose power. And no sale waits for its mark, so the last one can be lost with a machine that dies just then.

The harm is at most the credit in the copy, which is no older than the ledger's position. No refund is paid twice. With no mark, a declared restore can also run a used order that was dated ahead, or whose signer the backup lacks, for ten minutes.

Tests: `test_a_copy_sells_no_spent_credit_although_its_marks_are_lost` is expected to fail. `test_a_copy_sells_no_spent_credit_although_its_hub_has_restarted` shows what was built. `test_a_copy_that_no_witness_knows_sells_no_more_than_its_credit` and `test_a_copy_from_before_an_orderly_stop_needs_no_witness` hold the bound.
