# A promoted standby was never used if it was far away and the old primary still ran

State: fixed
Found by: an independent test with everyday tools
Cost: A command, or an instance that starts, waits up to `connect_timeout` for a host that is silent.

With the new primary 80 ms away, a gateway stopped selling for good. Commands chose their server by the same race, and so could read the old one.

Once one server said that it was the primary, the others had 250 ms to show a later timeline, and a connection takes several round trips.
Now a process's first connection waits for every host. So does the search that runs while a commit is unanswered. Later connections remember the latest timeline, and take no short cut for an earlier one.

Test: `test_instances_and_commands_follow_a_distant_standby_while_the_old_primary_runs_on`.
