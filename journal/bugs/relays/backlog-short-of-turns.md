# After a blackout, a hub whose threads cannot give every connection its turns works off its backlog well below its limit

State: open
Symptom: After a whole hub restarts with very many connections, it can work off its backlog well below its usual speed, and some providers need over 10 s to connect. An overloaded hub can also serve less than it could.
Found by: the simulation of a backlog

No answer is wrong, and the hub goes on serving.

**How it shows.** In the `backlog` story a turn costs 2 ms, and 1,200 providers want more turns than there are. Six of the first twelve seeds had seconds below 85% of the hub's budget of checks. Four stayed near 80%, one fell to 63%, and one to 37%.

**Two causes** were traced, by counting each thread's checks and each provider's answers. Our earlier guess, that light providers spend the turns, was wrong.

- *Handshakes.* In a seed without relays, hundreds of tries failed each second, while two replicas checked under half of what they could. Handshakes have an eighth of a thread. Their queue there was longer than a client waits, so neither had gained a connection for six seconds.
- *Wasted checks.* In a seed with relays, all replicas checked at their limit, but a fifth of the answers reached no provider. Up to 12 s of work was queued there, and many providers had changed relays. We attribute the waste to the copies that they left behind.

The story makes both worse than on a real hub. A handshake that was given up costs it a whole turn, and its relays have a real hub's windows at a hundredth of the speed.
[Overloads of `market.toml`](../../../docs/performance.md#one-hub) also served less than the hub can. Whether they share these causes is not known.

**What was done.** The story first demanded 85%, and that no connection fail from 10 s after the return. Handshakes that were still queueing broke the second demand, so it now concerns providers that have been answered.
It first had the full load before the blackout too, and slow turns at relays. `backlog` now guards against [the storm of retries](../../decisions/collapse-after-a-blackout.md), with a floor of a quarter that was chosen after these runs. `backlog-at-full-speed` keeps the 85%, the demand on connections and the full load.

**Seed 15 of `backlog` failed** for [another reason](cut-off-after-an-answer.md), which is fixed.
The planted bug for the storm was therefore given to a unit test, since its runner needs seeds that pass.

**Rates now [outlast a blackout](../../decisions/backlog-after-a-blackout.md), and that did not cure it.** Seeds 2 and 3 of the first four still fail, near 80% where they were at 61% and 82%.
They also fail with turns of 16 KiB for all providers, with larger reserved turns, and with both and twice the time for handshakes.

**Nor did [longer turns and a pace for new connections](../../decisions/working-off-a-backlog.md).** Seeds 2 and 3 of the first six fail, at 82% and 65%.

**Beginning a caller's newest handshake first** was built, and not kept. The traced seed passed, but 11 of 48 still failed, and `a_stream_of_new_connections_does_not_starve_an_old_one` showed that it starves an old handshake.

**What is left to try.** Bound a relay's part of the hub's queue by time and not by count. Drop a handshake that has hung up without giving it a turn.

**The test.** `a_hub_that_is_short_of_turns_works_off_a_backlog_at_full_speed`.
