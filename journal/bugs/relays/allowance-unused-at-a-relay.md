# At the start of a flood, a relay left an established provider's allowance unused for seconds

State: fixed
Found by: the simulation
Cost: A relay looks at each link's waiting providers 16 times a second during an overload; that was not measured.

**How it showed.** In about one `overload` seed in 200, the usual payer of a flooded provider waited 4 to 6 s, and stayed that far behind.

**The cause.** A provider's waiting vouchers were covered by its allowance only when it sent more, or had a turn. At the start of a flood the relay's spare line has far too much on its way, and gives no turn for seconds. A provider whose window was full sent nothing either.

**The fix.** As answers come, the relay covers what the providers in its spare line have waiting.

**The test.** `an_allowance_that_has_grown_back_is_used_while_the_spare_line_stands_still`, and the simulation's `overload` story.
