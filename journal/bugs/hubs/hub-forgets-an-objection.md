# A hub that had been found old served after a restart

State: fixed
Found by: an independent test of the core
Cost: after a false objection, a hub that restarts needs a quorum of its validators, or `member adopt`.

**How it showed.** Validators objected to a restored hub, for a root that was signed but not posted. The hub and the ledger were started again ahead of them, and it receipted a spent deposit.

**The cause.** The folder was marked, but the next comparison ignored the mark, and took the ledger's word.

**The fix.** A marked folder needs a quorum of validators to agree.

**The test.** `test_a_hub_that_was_found_old_does_not_serve_at_the_ledgers_word_after_a_restart`.
