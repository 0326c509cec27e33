# In an overload with a failover, an established provider can wait a little over a second

State: open
Found by: the simulation, on fresh seeds

One of 40 fresh seeds of `overload`, with relays and a killed leader, answered an established provider after 1,090 ms. The story allows 1 s, not counting the hub's silence. No answer was wrong, and the voucher was served.

**The cause.** It was traced in that seed. The wait came 3 s after the election, in the queue of one intake thread, and the provider's allowance covered all its vouchers.

- A relay's link [moves to another thread](bug-new-few-links-share-a-thread.md) for the sake of its uncovered vouchers, and takes its covered ones along. The links of the three largest providers kept meeting on one thread, whose reserved line carries 800 a second. Their allowances asked for more.
- In that line every relay's link has the same weight, whatever the rates of the providers that it carries. So the largest provider got about 300 of its 400 a second, for 2.5 s.
- Its link moved four times in that span, and was not served for 0.1 to 0.2 s each time.

**What is left to try.** A link's weight could be the rates of the providers whose vouchers it has waiting, and a move could allow for the covered vouchers at both threads. Neither is a small change to the fair queue, and neither was built.

The test, expected to fail, is `an_established_provider_waits_at_most_a_second_in_an_overload_with_a_failover`.
