# After a freeze, a tally could be given too little room under the cap

State: fixed
Found by: the simulation, in the story `bare-vouchers`
Cost: Such a tally runs in the store's writer, and not in a shard.

Its check said that a command "needs more room than it says". In a store's shard, a payment could so have waited over the cap, though it fitted. That was not seen in a real store.

**Cause.** `Rows::ample_room` knew that a frozen root can raise a pair's total. A tally of a frozen hub does the same, and was left out.

**Fix.** Both now ask for all the room, and so run on exact figures.

Test: `a_frozen_tally_asks_for_as_much_room_as_it_credits`.

[One door](../../decisions/one-door.md) has since replaced some of the code and tests that this entry names.
