# Names that took turns at paying themselves starved established providers

State: fixed
Found by: the review of everything that listens on the network
Cost: A provider that has been busy for only a few seconds loses its rate sooner in a pause.

Sixteen names each paid themselves in turn, and then flooded the hub with 200 others. A provider that was established at 3,000 a second had about half of its vouchers served.

A rate rose over 2 periods and fell over 16, so the sum of all rates could reach eight times what the hub had ever served. The reserved line is divided in proportion to those rates.

A rate is now the larger of two ordinary moving averages, over 2 and 16 periods. Each of those adds up to at most what was served. An attacker that really fills the hub for a while still earns that rate, since paying oneself cannot be told from real traffic.

`rates_that_are_earned_in_turn_do_not_outweigh_an_established_provider` in `tests/attacks/listener/callers` shows it, as does the unit test `names_that_take_turns_earn_at_most_twice_what_was_served`.
