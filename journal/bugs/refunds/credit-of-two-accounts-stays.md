# Credit that two accounts had paid was never refunded

State: fixed
Found by: an independent check of a whole cluster's records
Cost: Such a refund is one transfer, and one fee, for each account.

A payer had 0.15 of credit, half from before a move and half from after. `refund` exited with 0 and sent nothing.

**Cause.** The least refund, 0.10, was compared with one account's share.

**Fix.** It is compared with all shares together. A request then goes on for as long as each transfer repays a whole share.

**Test.** `the_least_refund_is_for_all_of_a_signers_accounts_together`.
