# Idle callers ended a hub whose `listener.connections` was above `ulimit -n`

State: fixed
Found by: an independent test of shortages
Cost: none.

The setting was 5,000 and the limit 1,024. With 1,100 idle connections, two of three replicas could not open a log file, and exited.

**Cause.** Only the default left the node its own descriptors.

**The fix.** So does any setting.

Test: `the_default_number_of_places_follows_the_limit_on_descriptors`.
