# `move` and `deposit` went to a hub that had paused new accounts

State: fixed
Found by: an independent test of the commands
Cost: None known.

`move` emptied a working account, and then could open no new one. `deposit --signer` failed at the hub of the owner's newest account, where it should choose another. Each had its own idea of which hubs take accounts.

`BeginMove` now fails before it asks for any money, by the rule of `OpenAccount`. The commands share `room_for_accounts`, which also leaves out full hubs.

Tests: `test_a_paused_hub_gets_no_move_and_no_new_account` and `a_move_to_a_hub_that_would_refuse_it_asks_for_nothing`.
