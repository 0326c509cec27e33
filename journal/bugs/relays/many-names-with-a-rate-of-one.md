# Thousands of providers that had each paid themselves once stalled an established provider on a thread

State: fixed
Found by: a tester of the clients
Cost: An established provider's rate is looked up before each turn too, and one that waits is kept in a second map. While a queue lasts, the lightest callers may wait twice as long. The effect on speed has not been measured.

**How it showed.** 15,000 names each paid themselves 1, and then sent one costly frame. On one intake thread, an established provider at 200 a second had 194 to 376 of about 5,040 vouchers unserved in 10 s.

**The cause.** The schedule ordered callers by the start of their next turn, so each idle caller got one whole turn ahead of one that had had any, whatever its weight. [An earlier fix](s5-many-connections.md) closed that only within one caller.

**The fix.** While a queue lasts, every second round begins with the heaviest callers that are at most one long turn ahead of their shares. A weight is also looked up before a turn, so that names cannot fall silent and keep a rate that they no longer have.

In the same attack on real processes, providers at 200 and at 2 a second were then served in full, the slowest in 125 ms. A first form allowed no lead at all, and left 13 of the smaller provider's 51 vouchers unserved.
[Names with a rate like their victim's can still stall it.](../gateways/many-names-against-a-small-rate.md)

**The tests.** `many_callers_of_a_small_weight_do_not_each_get_a_turn_ahead_of_a_large_one`, and `heavy_callers_do_not_keep_a_light_one_from_its_turn` for the other rounds.
