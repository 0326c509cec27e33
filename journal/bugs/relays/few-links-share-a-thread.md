# In an overload, senders on a crowded intake thread starved while another thread's had plenty

State: fixed
Found by: the simulation's `overload` story, once its eased checks were restored
Cost: A connection that moves to another thread's queue waits for one commit, and from then on its vouchers cross between two threads. On a relay's link in an overload, receipts share shorter proofs. Neither was measured on real processes.

**How it showed.** With intake threads as drawn, 13 of 70 seeds failed. An established provider waited up to 7.9 s, and a flooder got as little as 4% of the mean.

**The causes, and their fixes.**

- A relay with one thread put six channels in a row on the same link, so the providers that came first shared one. It now takes the link with the fewest senders.
- Covered vouchers on a relay's link were first in, first out, so [one provider that used all of its allowance](k18-one-party-in-the-fair-queue.md) delayed the others. Each provider now has its own queue there (`queue::covered`).
- Connections are dealt to threads in turn, and stayed there. A sender with a backlog now moves to a thread at which it would be served half as fast again (`intake::balance`).
- An idle thread told a link that looked for relief that the replica had room, although its other thread was overloaded. Links then moved for nothing, and the hub fell below its limit.
- At a relay of a slow hub, flooders waited seconds for each turn, and took each wait for an outage, after which a link sheds nothing for 10 s. A round of turns there now takes at most one window, and a link that fell behind all through those 10 s sheds as soon as they end.

**The tests.** The `overload` story, `a_provider_that_uses_all_of_its_allowance_delays_no_other_on_a_shared_link`, `a_link_that_fell_further_behind_all_through_its_excuse_sheds_as_soon_as_that_ends`, and that of `intake::balance`.
