# A member's loss was reported as nothing once the hub had paid out

State: fixed
Found by: a tester of the fixes
Cost: Those commands need a validator while a store has open receipts at a hub that has paid out.

A member's receipt was never presented, and its payer was refunded. `exit`, `statement` and `claim --wait` on the member's store then exited with 0.

A member's sums cannot show a loss, because the provider's earnings include the other instances' sales. So its receipts are compared with their pairs' leaves, and that was left out once the validators had deleted them.
The holder also stopped counting a silent member's allowance as not known when the window closed.

Validators now [keep the leaves](bug-l8-away-until-paid-out.md), and every open receipt is compared. The holder says that a member has not reported until it has.

Test: `a_members_loss_is_reported_after_the_hub_has_paid_out`.
