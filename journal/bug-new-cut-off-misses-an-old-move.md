# After a move by 0.2.0, a withdrawal from the old account cut nobody off

State: fixed
Found by: an independent test of the upgrade
Cost: Such a withdrawal empties all of the signer's accounts.

It withdrew 0 and exited with 0, since the ledger does not say where that release's moves led. A `withdraw` of everything now takes any account of the signer for the successor. A move of an empty account left no mark at all, so that one needs the new id.

Test: `an_unrecorded_move_may_have_led_to_any_account_of_its_signer`.
