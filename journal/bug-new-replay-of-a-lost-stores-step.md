# After a member is restored from a backup, a replay of a later step can take another payer's credit

State: open
Found by: a tester of the fixes

A member served a payer after its backup was made, and its files were lost. That payer sent the same voucher to the holder, and the hub's answer was lost. So was the answer to another payer's new payment. The replay got the credit, and the new payment got none.
The provider gives no more than it was paid, and the second payer loses one step.

What a store has taken from each pair is only in that store. The holder hears of its sum.

The facts that decide it are lost with the files. Exchange the two payers: the lost store served the second, and the first one's payment is new. The root, the backup, the holder's count and the two open attempts are then all the same, and the credit is due to the other payer. So no rule is right in both cases.
Only a second copy of every sale, written before its work is released, would tell them apart. The tally that a member leaves when it stops in order could, but only if its files are lost while it is stopped.
The same holds for a backup that answers the holder's questions while the member still runs, and [after `forget-store`](../docs/claiming.md#payments-whose-answer-is-lost).

Test, expected to fail: `a_replay_of_a_step_that_a_members_backup_lacks_gets_no_credit`.
