# A step that had been paid was reported as superseded, if its retry came after the hub had forgotten it

State: fixed
Found by: a search of the project's own records
Cost: A voucher that is superseded or meets a frozen hub after it was sent twice is now unknown to a bare `Provider`, even if it was never charged.

**How it showed.** The hub remembers 16.8 million statements, which can be less than a failover at its highest rate. A retry after that was refused as `Superseded`, though its first copy had been charged. A frozen hub refuses every retry in the same way.

**The cause.** The client passed on the hub's answer to one copy as the outcome of the attempt.

**The fix.** `Superseded` and `Frozen` are the only refusals that can hide an earlier receipt. If the link or a relay has sent the voucher before, or the caller may have, the outcome is `Unknown` with `Error::Inconclusive`.
So `Refused` is always certain. A `Keeper` can then work out from its books whether it was paid.

**The tests.** `a_retry_that_the_hub_can_no_longer_judge_is_unknown_and_not_refused`, `a_refusal_that_may_hide_a_receipt_is_unknown_once_a_copy_was_lost`, and the planted bug `inconclusive-refusal-passed-on`.
