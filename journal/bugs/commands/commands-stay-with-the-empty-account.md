# After a move there and back, commands acted on the empty account

State: fixed
Found by: an independent test of the commands
Cost: None known.

`accounts open` printed the empty account, top-ups stopped, and a withdrawal from the printed id cut nobody off. Six places took the account that was opened last for the current one, but a move back reuses the first.

They all ask `Owned` now, which reads [the record of a move](../../decisions/record-of-a-move.md). A `withdraw` of everything empties each account to which the named one leads.

Test: `test_commands_follow_a_move_there_and_back`.
