# After a member was restored from a backup, a replay of a later step took another payer's credit

State: fixed
Found by: a tester of the fixes
Cost: A member that sells replays its log once a second, or less often so as to read at most 1 MiB a second, and the holder saves the result. The store's format and the messages between instances changed.

A member served a payer after its backup was made, and its files were lost. That payer sent the same voucher to the holder, and the hub's answer was lost. So was the answer to another payer's new payment. The replay got the credit, and the new payment got none.
The same happened after `forget-store`, even if the member was sound and only stopped.

What a store had taken from each pair was only in that store, until it left. And a new count ignored the tallies of the old one's members.

A member now sends its tally to the holder as it sells. A backup reads that tally back when it takes the member's place, and recovery counts the steps of former members too.
[The steps since the last tally](replay-of-a-step-that-the-holder-never-saw.md) are still lost with the store.

Tests: `a_replay_of_a_step_that_a_members_backup_lacks_gets_no_credit`, `a_replay_of_a_lost_members_step_gets_no_credit_after_forget_store`, and the scenario `test_a_sound_members_steps_are_not_forgotten_with_the_count`.
