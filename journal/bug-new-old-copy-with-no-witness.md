# A recent copy of a store passes if no witness has a later mark

State: open
Symptom: If a gateway's machine or database goes back to a recent moment, and the replicas or relays that witnessed its later sales are all away or have restarted too, payers can spend that copy's credit again.
Found by: the design of [the marks](marks.md)

Take two histories. In both a payer has credit, a snapshot is made, the hub is cut off, and the machine starts again from the snapshot. In the second, the payer spends its credit in between.
Only the payer knows the difference, so the gateway must act alike in both. In the first it has only lost power, and must come back by itself and honour credit at a dead hub. So that case has no fix.

Three others are a matter of cost. Marks are kept in memory, so they are lost if all three witnesses restart while no instance runs. No sale waits for its mark, so the last one can be lost with a machine that dies just then.
And a mark counts only under the present hot key, so after `replace-key` there is none until the next sale. A mark in the hub's log, awaited by each sale, would close the first two.

The harm is at most the credit in the copy, which is no older than the ledger's position. With no mark, a declared restore can also run a used order that was dated ahead, or whose signer the backup lacks, for ten minutes.

Tests: `test_a_copy_sells_no_spent_credit_although_its_hub_has_restarted` is expected to fail, and `test_a_copy_that_no_witness_knows_sells_no_more_than_its_credit` holds the bound.
