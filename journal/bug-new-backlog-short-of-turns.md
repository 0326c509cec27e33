# After a blackout, a hub whose threads cannot give every connection its turns works off its backlog well below its limit

State: open
Symptom: After a whole hub restarts with very many connections, it works off its backlog well below its usual speed.
Found by: the simulation of a backlog

No answer is wrong, and the hub goes on serving.

**How it shows.** In the `backlog` story a turn costs 2 ms, and 1,200 providers want more turns than there are. Six of the first twelve seeds had seconds below 85% of the hub's budget of checks. Four stayed near 80%, one fell to 63%, and one to 37%.

**The cause** was not traced. Five of the six offer one or two times the limit, and most fall once links begin to shed. We suspect that light providers then spend the turns on a voucher each, while heavy ones have lost their rates in the restart, and cannot earn them in an overload.

**What was done.** The story first demanded 85%, and that no connection fail from 10 s after the return. Handshakes that were still queueing broke the second demand, so it now concerns providers that have been answered.
It first had the full load before the blackout too, and slow turns at relays. `backlog` now guards against [the storm of retries](collapse-after-a-blackout.md), with a floor of a quarter that was chosen after these runs. `backlog-at-full-speed` keeps the 85%.

**Seed 15 of `backlog` failed** for [another reason](bug-new-cut-off-after-an-answer.md), which is fixed.
The planted bug for the storm was therefore given to a unit test, since its runner needs seeds that pass.

**Rates now [outlast a blackout](backlog-after-a-blackout.md), and that did not cure it.** Seeds 2 and 3 of the first four still fail, near 80% where they were at 61% and 82%.
They also fail with turns of 16 KiB for all providers, with larger reserved turns, and with both and twice the time for handshakes.

**Nor did [longer turns and a pace for new connections](working-off-a-backlog.md).** Seeds 2 and 3 of the first six fail, at 82% and 65%.

**What is left to try.** Write answers without a turn, as a relay does, and let a connection's weight follow its backlog.

**The test.** `a_hub_that_is_short_of_turns_works_off_a_backlog_at_full_speed`.
