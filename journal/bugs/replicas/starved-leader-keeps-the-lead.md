# A leader that is short of CPU keeps the lead

State: fixed
Found by: a run of one hub at a million vouchers a second, and a reading of the rule
Cost: two small reads of `/proc` each second. If the shortage follows the lead, each replica has one needless turn in ten minutes.

**How it showed.** A leader whose cores were stolen led on for over ten seconds, and 2.7 million vouchers went unserved.

**The cause.** The duty `cpu` took 10 to 15 s however much was stolen, and saw nothing of other processes on the machine. The duties that look at effects missed it too. We think that clients' windows keep each commit under their limits while the queue grows outside.

**The fix.** The duty `run` adds the raft thread's wait for a core to the steal time. Three bad seconds in a row move the lead, but only to a follower that loses a quarter as much, so a shortage that all share moves nothing. `cpu` stays for smaller losses.

**Weighed and not built.** To drop the grace of `cpu` once commands are late. They count as late after 0.5 s, which those windows prevent.

**The test.** `a_leader_that_loses_half_of_its_cpu_time_hands_over_within_ten_seconds`. A real leader that shared one core with three busy loops handed over after 3.3 s. The first run was on separate machines, and has not been repeated.
