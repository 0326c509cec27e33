# `exit` and `statement` hid a loss behind what was earned before the store began

State: fixed
Found by: the review of the provider's side
Cost: `exit` reads the leaves of the open receipts once more.

A receipt for 90 was never paid. With 500 earned before the store began, `exit` said that 0 was unpaid and exited with 0. `statement` hid a short root in the same way.

Both compared the store's takings with all that the provider had ever earned at the hub.

Both now use the count, which leaves out the earlier earnings and includes the members' takings. At a frozen hub the open receipts are also compared pair by pair, and the watcher saves that figure before it drops them.

Tests: `a_loss_is_reported_whatever_was_earned_before_the_store_began` and `a_statement_reports_a_short_root_whatever_was_earned_before_the_store_began`.
