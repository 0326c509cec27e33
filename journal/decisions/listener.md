# One listener that charges every cost to a caller

## The problem

A review of the first version showed that a hub counted only vouchers. Handshakes, TLS records, queries, idle sockets and buffers were free.
A stranger with no key stopped all receipts with TLS key updates. Sixty-seven idle identities filled a replica. An idle connection kept 1.1 MiB.
Two thousand free identities starved the largest providers. By then the hub, the ledger, the validator and the relay also had four different limits on connections.

The outline was handed to us: one listener, four classes with reserved shares, eviction instead of refusal, and providers established by their earlier rate.
The reviewer had already tried letting a party earn time with each total that it raised. That served only 79% under a flood of payments to oneself, so we did not try it again.
[docs/overload.md](../../docs/overload.md) describes what was built. [flood-fairness.md](flood-fairness.md) has the later fixes.

## Decisions

We built one design. The alternatives below were rejected by reasoning, and not by measurement.

- **A gate in front of Tokio's tasks, and not an executor of our own.** One task that polled all connections would share one cooperative budget of 128 operations.
  It would yield every few dozen connections, and so cut the hub's batches short. With a gate, a connection whose class has credit runs at once and touches no queue.
- **Rounds, and not a fixed fraction of the thread.** A round ends when nobody with credit wants to run. So the ledger's public port, where everyone is anonymous, can still use its whole thread.
- **The wall clock, and not the thread's CPU clock,** which costs a system call. A preempted turn is overcharged, so a turn costs 5 ms at most.
  The simulator's clock stands still during a turn, so each turn costs the minimum of 2 µs there. Seeds still repeat exactly, but the simulator cannot overload a node.
- **Rates stand still during an overload.** Otherwise a long flood would earn itself a rate. The price is that a node which is overloaded from its first second establishes nobody.
- **A relay rewrites addresses as it dials.** A table from public to private addresses needs no change to the ledger or to the client's routes.

## Measurements

These are from `tests/attacks/run listener`, with the unoptimised build, on a shared machine of 32 cores. Each figure is one run. The load average was about 150 for "before"
and 40 to 90 for "after", so trust the counts more than the times. A leader is killed in each scenario but the last. Served means within 10 s.

| Scenario | Who | Served before | Served after | Slowest after |
|---|---|---|---|---|
| Key updates, replayed handshakes and queries, at the hub and the relay | established, direct | 47% | all | 0.7 s |
| | established, by relay | 45% | all | 0.7 s |
| | newcomers | 38 of 82 | all | 0.4 s |
| The same and silent sockets, at the validators and the ledger | proofs | 13 of 34 | all | 36 ms |
| | new roots | 13 of 34 | all | 2.8 s |
| Idle identities and silent sockets | established | 98% | all | 0.8 s |
| | newcomers, direct | 18 of 41 | all | 2.2 s |
| Forgeries and payments to oneself, from 800 identities | established, direct | 87% | all | 0.7 s |
| | established, by relay | 45% | all | 1.0 s |
| | newcomers, by relay | 19 of 42 | all | 3.0 s |
| 500 connections that each fill their queue once | the replica's growth | 659 MiB | 105 to 119 MiB, with a budget of 64 | |

The counts before also include the client fault that is described below, and the first 5 s of each run, in which there is no attack.

**The cost.** With 200 tasks that do nothing but yield, a poll takes 78 ns bare and 207 ns under the listener. Counting a voucher towards a rate and taking it from an allowance
costs 8 ns together, on one thread with 40,000 providers. A lone voucher takes two turns and about 23 µs of intake, so this adds about 1%, and less in larger frames.
We did not compare whole benchmarks before and after.

## What went wrong

- **Weights did nothing at first.** Virtual time advanced by the number of waiting connections, and not by their weights. A table test got 50:50 where it expected 75:25.
- **Then long turns got 62% of a class.** Virtual time also jumped to the start of the turn being served, so it ran ahead of connections with short turns. Without the jump it is 50:50.
- **Newcomers were still kept out, and the listener was not the only cause.** A client gave a handshake 1 s, and then avoided that endpoint for 10 s even if no other one worked.
  In the first run, 16 of 42 newcomers to the relay failed under idle sockets. The client's search now tries every endpoint again after two rounds.
- **The accept queue was nearly that slow by itself.** With 0.4 s of protection for every socket, a newcomer's median was 0.77 s. Sockets that have sent nothing now get 50 ms, and the median is 0.45 s.
  An attacker who sends one byte gets the 0.4 s back, so this does not replace a firewall.
- **A newcomer waited for 64 vouchers of every hostile identity** at a hub's desk. While the desk is crowded, a turn outside any allowance is now 8 vouchers.
- **The test was wrong once.** It began a provider's unpriced vouchers before the provider had a connection, and five were refused as superseded, before the attack began. It now connects first.
- **Four scenarios at once, beside the simulator, at a load average of 170, failed.** Newcomers and new roots missed the 10 s, and every call's median was near 1 s.
  The listener divides a thread's time, and cannot help a thread that gets little. The scenarios take turns.
- **On two cores, 3 of 33 new roots took over 10 s** while all seven proof and ledger ports were flooded and the ledger lost its leader. The proof thread had a higher priority
  than the threads that check roots, so a flood of proofs could hold up certification. We tried giving it the same priority.
  In three runs on two cores, the slowest root then took 2.1, 2.6 and 8.8 s. But in a run beside the simulator's tests, 2 of 33 proofs and 13 of 34 roots missed the 10 s.
  No proof had missed it at the higher priority, and a late proof can cost money, so we took the change back. The late roots are not explained.
  In that same run of the suite, 13 of 86 newcomers missed the 10 s in another scenario.

## What is left

- **The suite is not yet reliable on a machine that is short of CPU.** What usually fails there is new connections and new roots. The table above is from runs that passed.
  In the last run, at a load average of 60 to 105, established providers behind the relay also lost 1,032 of 26,836 vouchers to the flood of forgeries. The cause is not known.
- Every new connection is anonymous until its handshake ends, and so are all clients of the ledger's public port.
- A provider that delegates to one connection shares that connection's turns with the others on it.
- A relay cannot tell a repeated receipt from a new one, so repeats count towards a rate there.
- Weights need a restart, and an operator cannot refuse a party.
- The peers' port is not behind this listener.
