# A member that was restored from a backup was counted twice, so later lost answers got no credit

State: fixed
Found by: a tester of the operator's procedures
Cost: None.

The backup started under a new name. The holder added its tally to the one that the member had left, so each pair seemed to have bought more than it had paid.

A member's backup now keeps its name. It still drops its open attempts, and the holder's next grant raises its takings to all that it had reported.
That caused [two more bugs](members-backup-spends-again.md).

Test: the scenario `test_a_members_backup_does_not_cost_a_later_lost_answer_its_credit`.
