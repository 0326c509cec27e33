# A member that restarted while the holder was away did not guard its receipts

State: fixed
Found by: the review of the provider's side
Cost: None.

A dead hub owed a member 250. Restarted without its holder, the member neither saved proofs nor froze the hub.

When a report went unanswered, the hub was marked as counted without the store's takings being loaded. So the watcher saw no open receipts.

A recount now takes the store's own figures whether or not the holder answers.

Test: `a_restarted_member_guards_its_receipts_while_the_holder_is_away`.
