# A member's loss was reported as nothing once the hub had paid out

State: fixed
Found by: a tester of the fixes
Cost: Those commands need a validator while a store has open receipts at a hub that has paid out.

A member's receipt was never presented, and its payer was refunded. `exit` on the holder's store then said that 0 was unpaid, and exited with 0.

The holder stopped counting a silent member's allowance as not known when the window closed. By reading, a member's own store could hide the loss too, since its receipts were not compared with their pairs' leaves once the validators had deleted those.

Validators now [keep the leaves](../validators/l8-away-until-paid-out.md), and every open receipt is compared. The holder says that a member has not reported until it has.

Test: `a_members_loss_is_reported_after_the_hub_has_paid_out`.
