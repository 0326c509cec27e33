# In an overload with a failover, an established provider can wait a little over a second

State: fixed
Found by: the simulation, on fresh seeds
Cost: None was measured.

One of 40 fresh seeds of `overload`, with relays and a killed leader, answered an established provider after 1,090 ms. The story allows 1 s, not counting the hub's silence. No answer was wrong, and the voucher was served.

**The cause.** It was traced in that seed. The wait came 3 s after the election, in the queue of one intake thread, and the provider's allowance covered all its vouchers.

- A relay's link [moves to another thread](few-links-share-a-thread.md) for the sake of its uncovered vouchers, and takes its covered ones along. The links of the three largest providers kept meeting on one thread, whose reserved line carries 800 a second. Their allowances asked for more.
- In that line every relay's link has the same weight, whatever the rates of the providers that it carries. So the largest provider got about 300 of its 400 a second, for 2.5 s.
- Its link moved four times in that span, and was not served for 0.1 to 0.2 s each time.

**Moves now allow for covered vouchers.** Another seed showed the same with no relay. After the failover the largest providers had landed on one thread, and asked for more than its reserved line carries. Only a sender with uncovered vouchers ever moved, so their waits grew by 70 ms each second until the run ended, while the other thread's established providers waited 150 ms.

Each sender's rate in the reserved line is now measured, since a relay's links all have the same weight. One that falls a quarter of a second behind moves if that evens out the two lines, and no move for the spare line may fill another thread's reserved line. Before, 1 of seeds 0 to 47 failed. After, none did. Outside the failover, the longest wait was under 300 ms in all 18 seeds without relays, and from 100 to 800 ms in the 30 with them. That is too few to call the case with relays cured.

**A relay's link no longer backs off.** Seed 13 then waited 1,045 ms. We suspected datagrams, a move between replicas and a spent allowance, and were wrong each time. A trace of single vouchers showed them leave the relay's queue at once, and reach the hub's 330 to 620 ms later. The link's pace had taken the wait of the flood that it also carried for a queue in the network, and spaced its small frames by half of that. A hub has only a few dozen such links, so their gaps now stop at 8 ms. The longest waits in the eight seeds with relays, of the first 16, were then all under 400 ms. Later, all of 200 fresh seeds passed, from 9300000 on.

The test is `an_established_provider_waits_at_most_a_second_in_an_overload_with_a_failover`.
