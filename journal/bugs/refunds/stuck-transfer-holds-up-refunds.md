# One stuck transfer held up all refunds

State: fixed
Found by: a review of the code
Cost: None.

Each round waited for all of its transfers. One that a mirror could not get into a block held up every other signer until it expired, which takes 150 blocks.

Up to 4,000 transfers now wait beside the rounds, which count their amounts as spent.

Test: `forgotten_refunds_are_paid_once_and_a_stuck_one_holds_up_no_other`.
