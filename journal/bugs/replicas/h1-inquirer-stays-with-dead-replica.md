# After a short outage, a gateway asked only a dead replica about pairs, for as long as it was dead

State: fixed
Found by: random fault workloads on the main job
Cost: None.

**How it showed.** One replica was silent, and the hub was then away for 10 s. When it served again, every `/verify` of a facilitator was answered `meterline_busy`.

**The cause.** After two silent handshakes a client gave each one 4 s, which is all the patience of a lookup. So each try was cancelled before the search moved on, and the next began at the same replica.

**The fix.** A silent handshake now holds the search up [for one second only](h3-silent-relays-and-replicas.md), and an endpoint whose handshake is still under way is passed over.

**The test.** `an_inquirer_with_little_patience_does_not_stay_with_a_silent_replica`.
