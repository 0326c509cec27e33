# In an overload, an innocent payer's vouchers were shed

State: fixed
Found by: the simulation, and a search of the project's own records
Cost: A flooding payer's vouchers are queued for 4 s before any is shed, and not 2 s, so a flood leaves up to twice the backlog; that was not measured on real processes.

**How it showed.** In about one `overload` seed in a hundred, the usual payer of a flooded provider was held back beside the flood, and then shed.

**The cause.** The link estimated a held payer's rate from a count that it halved every 250 ms, while an overloaded hub answers in bursts that are further apart. It also judged a payer that had been slowed for only 2 s.

**The fix.** The rate is now measured: all that were ahead of the payer's oldest waiting voucher have gone while it waited. A payer is judged only once that wait is half of the 8 s that a backlog may take. The decaying count is deleted.

**The test.** `a_payer_that_is_answered_in_bursts_and_keeps_up_is_not_shed`, and the simulation's `overload` story.
