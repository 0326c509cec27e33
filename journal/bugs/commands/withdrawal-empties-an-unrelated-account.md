# After a move by 0.2.0, a withdrawal also emptied an unrelated account

State: fixed
Found by: an independent test of the upgrade
Cost: The command exits with 3 while one of the accounts in doubt has not been cut off.

A key had accounts at hubs 0 and 2, and 0.2.0 had moved the first to hub 1. `withdraw --account 0/0` emptied all three, so the agents of 2/0 stopped.

**The cause.** [An earlier fix](cut-off-misses-an-old-move.md) took every account of the signer for the unrecorded successor.

**The fix.** It follows that move only if there is one place that the money can be. Otherwise it empties what it is sure of, and names the others. Matching amounts in the hubs' feeds would be a guess too, since a plain deposit looks the same.

Test: `an_unrecorded_move_is_followed_only_if_its_signer_has_one_other_account`.
