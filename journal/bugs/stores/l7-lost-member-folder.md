# The cure for one member's lost folder dropped the lost answers of every sound instance

State: fixed
Found by: a trial of the reviews' leads
Cost: If the lost store had served a voucher and not yet reported it, an undecided replay of that voucher can get credit. The store's format and the messages between instances changed.

The holder had an undecided payment when a member's folder was lost. After `forget-store`, its payer had paid 500, and had work or credit for 250.

The new count's base swallowed all that had been paid and not taken, so there was no surplus to give.

A count that follows another in the same store now remembers how much of its base the old one can account for: its own base, and all that its members had reported. Each instance says what its open attempts come to when it joins.
Recovery may use the rest of the base, up to that sum. So the same command also frees the payments that a killed member holds up, if it will not return.

Two things cannot be known once a store is lost: what it took from each pair, and what it took after its last report. A replay of such a step looks exactly like a lost answer, and docs/claiming.md says so.

Tests: `the_loss_of_one_members_store_drops_no_lost_answer_of_another_instance` and `test_the_loss_of_a_members_folder_does_not_drop_the_holders_lost_answers`.
