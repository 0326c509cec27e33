# `migrate-store --to` left a killed gateway's unsent answer charged

State: fixed
Found by: a review of the store commands
Cost: After such a kill, the gateway must run once before the move.

A gateway's list of unsent answers is read by the next gateway in its folder, and after a move there is none. The charge then stood unless its payer retried or disowned the call.

The command now stops before it changes anything, and says to start the gateway once.

Test: `test_a_move_does_not_leave_a_killed_gateways_unsent_answer_charged`.
