# A lost answer at a hub that was dead and frozen stayed undecided for up to an hour

State: fixed
Found by: the review of the provider's side
Cost: One lookup a second for each hub that leaves a payment unanswered.

A gateway had lost an answer, and the hub then died and was frozen. The payer got no credit until the next sweep, and new calls waited for the hub in place of being told of the freeze.

A hub that owed no root was not followed, unless it said itself that it was frozen. A dead hub says nothing.

The keeper now also follows a hub that is not answering, for a minute after any payment there was offered or tried again.

Test: `a_keeper_with_an_unanswered_payment_learns_that_its_dead_hub_is_frozen`.
