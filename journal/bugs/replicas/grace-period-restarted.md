# A leader that had lost the ledger kept the lead for as long as its followers' reports were sometimes missing

State: fixed
Found by: a tester of the independent check, on a host that took CPU time away
Cost: None.

Such a leader should give way after 10 s. Two of eight took 27 and 30 s, each ending 10 s after the last short break in its links. With a break every few seconds it never gave way, no root was posted, and the hub could be frozen.

One look at which a follower's report was missing began the whole grace period again. A missing report now only pauses it. A report that the follower is not able still restarts it, and a handover still needs a fresh report.
The built-in duties' grace period of 4 ticks is as it was.

The test is `a_missing_report_pauses_the_grace_period_and_does_not_restart_it`.
