# After a move by 0.2.0, a withdrawal from the old account cut nobody off

State: fixed
Found by: an independent test of the upgrade
Cost: If the signer has several other accounts, such a withdrawal exits with 3, and its owner must name the right one.

It withdrew 0 and exited with 0, since the ledger does not say where that release's moves led. A `withdraw` of everything now follows such a move if the signer has only one other account, and else [names those to which it may have led](withdrawal-empties-an-unrelated-account.md). A move of an empty account left no mark at all, so that one needs the new id.

Test: `an_unrecorded_move_is_followed_only_if_its_signer_has_one_other_account`.
