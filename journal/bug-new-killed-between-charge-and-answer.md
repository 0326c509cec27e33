# A gateway that is killed between a charge and its answer keeps the charge, though the payer gets no answer

State: open
Found by: the end-to-end check of the promises

A gateway was killed under load. One model call ended with a network error and no answer. After the restart its price of 140 was a sale, and not credit. With syncs of 1.1 s, 11 kills cost five payers a call in this way.

The gateway saves a charge before it sends the end of the answer. After a restart it cannot know whether those bytes left. The payer loses the price of each call that was in that state, and the API has done their work.

No order of the two steps cures it. If the answer goes first, a kill lets one payment buy a whole answer and stay credit too, and that order was a bug of its own. A cure needs a change of protocol: either the gateway keeps each answer on disk and repeats it to a retry, or the payer acknowledges each answer, and could then withhold that. Neither was tried.

Line `G2 G5` of `tests/promises/run` shows it now and then, and nearly always with `--only slow_store_and_kill --seconds 45`. Line `G2` makes the same check, but allows the price of a call that its gateway's end broke off, and must hold.
