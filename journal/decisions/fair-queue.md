# One fair queue for vouchers, and when a sender sheds

## The problem

A hub and a relay each had their own scheduler for vouchers. The hub also had a gauge of its own lateness, a ration of payers for each thread and another for each connection, with about 25 tuned constants between them.
Those rules shed honest traffic. On a saturated machine they held the established whale of `market.toml` below its usual rate, and its link then dropped vouchers.
Under a flood through a relay, established providers and newcomers waited up to 8.3 s, and nobody knew why. One run of `overload-shared.toml` had 2,409 reconnections that nobody could explain either.

The outline was handed to us: a server's half that divides by established rates, a sender's half that follows its own delay, and about ten settings.
So was the rule that a voucher which would be served within 10 s must not be shed. [docs/overload.md](../../docs/overload.md#vouchers) describes what was built.

## What the old rules were worth

An experimental build of `4d1fed1` could switch them off. Each row is one run on a 32-core Zen 5, of a copy of the workload that was cut to 12 s, with the flood in 8 of them. The host took up to 1.9 cores.

| Workload | Rules | The crowd's p50; p99, ms | The crowd's unserved | The flood's unserved, of 7.9 million |
|---|---|---|---|---|
| `overload` | all on | 4.6; 17.1 | 0 | 100,846 |
| | all off | 8.6; 31.7 | 0 | 0 |
| | this design, before its last fixes | 4.6; 29.5 | 0 | 0 |
| `overload-shared` | all on | 9.3; 27.5 | 0 | 3,025,078 |
| | all off | 17.0; 40.3 | 0 | 0 |
| | this design, before its last fixes | 13.3; 48.5 | 0 | 0 |

No run had a violation or a reconnection. We switched the four rules off only together, and not one at a time.

**On this machine the hub can carry the whole flood of both workloads.** With this design its queues hardly ever filled: the hubs sent 122 and 0 `SlowDown`s. Over those runs each replica averaged 4 to 5 of its 8 cores, and the generator 7.1 and 8.9.
The old rules lowered the crowd's p99 by shedding a flood for which there was room, which also relieved the generator. The same sensitivity shed the whale on a slower machine.
So **this design has a worse p99 for the crowd on these two workloads, and misses their aim of 20 ms.** We chose that over shedding vouchers that could have been served.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How reserved room is divided | Start-time fair queueing, with each provider's rate as its weight. That scales the allowances to fit, with no estimate of the hub's capacity | Equal turns, as before. A thousand identities that each pay themselves once a minute are all established, and together starve a large provider |
| Who keeps a payer's flood from its provider's other payers | The server, which answers the others first. The protocol already allowed that for relays | The sender alone. A flooding pair sends 110 a second and a busy honest one 500, so only the server's allowances can tell them apart |
| Whether `HoldBack` stays | Yes, in one small form: the heaviest payer of a connection's own backlog. Otherwise that payer fills the sender's window, and the server never sees the others | The gauge and both rations |
| Whether every payer gets a queue with its own turns | Only heavy ones. The rest keep their order of arrival | Round robin among all payers. Each answer would need a frame and a proof of its own, just when the hub has least time. This was reasoned, and not measured |
| A relay's vouchers at the hub | They spend their own providers' allowances | All reserved, as before. A flood through a relay then competed with established providers on equal terms |
| The sender's signal | The time that its backlog would take, from its own rate of answers | A delay above the lowest seen, as in LEDBAT. A slow disk or a new leader raises that with no overload |

## What the simulation found

The simulator now has a CPU budget, and its first 8 seeds of `--story overload` all failed. Each of these was a real fault.

- **The unexplained reconnections.** A hub stops reading a connection whose queue is full, so it does not see that connection's pings. It said `SlowDown` once, and the client forgot that at the next answer. After 0.8 s more the client left.
  We did not reproduce the run of 2,409, but its flood filled those queues. The hub now answers pings unasked while it is not reading.
- **A second storm, at 5 s.** A client left any endpoint that had answered nothing for 5 s, even if it was merely last in a long line. A server that is answering others now says so.
- **The long waits behind a relay.** A link that moves back to its own replica first waits for all its answers, and sends nothing meanwhile. Under a flood its window held thousands of forgeries, so established providers waited over 5 s.
  The flood on its way is now limited to half a second's worth, and a link that is about to move first stops only the flood.
- **A fixed window was not enough.** We first allowed 2,048 spare vouchers on each link. With 24 links to a slow hub, that was 8 s of work.
- **A flooding payer took its provider's whole allowance,** since heavy payers were served in order of arrival. They now take turns.
- **A saved-up allowance is a burst.** With four seconds' worth, an established flooder put over a second of work ahead of the others on its link. An allowance now holds one second's worth.
- **Strict priority starved heavy payers.** On a relay's link, light payers never ran out, and one voucher waited over 23 s. Heavy payers now get a quarter of the turns.
- **A sender's only payer must be held back too.** We exempted it, since it seemed to keep nobody waiting. After a failover the other payer was stuck behind it at the sender, so the hub never saw a second one.
- **Advice to hold back must not come during an outage.** It came when a queue grew, so a failover would have had a new provider's payers held and then shed. It now comes only with a turn. We found this one by reading.

The story's own limits were set while it was being written. We first guessed 1 s for an established provider, and one seed in 24 took 1,005 ms, on a hub where one batch takes up to 256 ms. The limit is now the aim of 2 s.

One failure was the simulator's. Two intake threads shared one budget, so a flood on one took half the CPU from the other, which real threads on their own cores do not suffer. The story now has one thread for each replica.
Its check of flooders' shares was eased from a quarter of the mean to a tenth, since links carry unequal numbers of them, and the hub has 2 s to reach its limit, not 1. All of this was [later restored](../measurements/eased-tests.md).

**Three wrong guesses** were each dropped after 64 seeds.

| Guess | Seeds that failed, of 64 |
|---|---|
| A held payer's window should shrink only once in a round trip, as TCP's does. It then converged too slowly after a failover. It was in `9a4abf3` | 7 with it, and 1 without |
| A payer that was heavy should be remembered after its queue empties; and a link that is moving should stop sending for only 0.5 s at a time | 14 with both, and at least 12 without |

## The attack suite

These are the slowest waits in `tests/attacks/run listener`, with the whole fleet and the attacker on four cores that other work also used. Each is one run, and includes a leader's death.

| Scenario | Who | Before | After |
|---|---|---|---|
| Forgeries and payments to oneself | established, by relay | 1.0 s | 1.0, 1.1 and 0.7 s |
| | newcomers, by relay | 3.7 s, and over 10 s in another run | 0.9, 3.3 and 1.2 s |
| Callers who take no replies (new) | established | 1.7 and 4.3 s | 0.8 and 1.3 s |
| | new roots | 9.6 s, and over 10 s | 3.5 and 7.6 s |

The last figure in each cell is from `3183a3e`, where all eight scenarios passed. There no established provider waited over 1.3 s. Outside the new scenario, no newcomer waited over 1.6 s and no root over 4.2 s.
**The new scenario floods all eleven nodes at once, and still has the thinnest margin:** a newcomer waited 5.2 s, and a root 7.6 s. We did not find out why.

The new scenario found a hole. Each caller who took no replies could make a node compute 4 MiB of them into the kernel's send buffer, which no budget counted. Accepted sockets now hold 64 KiB that are unsent.
We first blamed the low priority of a validator's checks, and raised it. That alone did not help, but we kept it, since a flood of proofs should not outrank a root.

## Not done

- `market-surge.toml` has not been run on this design, and no aim has its three runs or a profile.
- Only signature checks cost time in the simulator.
- The overload's settings are still about twenty constants, in `listener::queue`, `listener::rates`, `hub::intake::desk` and `client::link::{hold, shed}`. Only `tuning.window` and the two in `[listener]` are for an operator.
