# Journal

One file for each decision: the problem and how we knew, what we tried with its numbers, what we
chose and why, and where we guessed wrong. Entries say what was true when they were written;
[ARCHITECTURE.md](../ARCHITECTURE.md) says what is true now.

"Earlier measurements" are from throw-away experiments made before the first commit, on the same
kind of machine. They cannot be rerun from this repository. Nor can those from a
"throw-away driver" or an experimental build. All other figures can.

The folders are `decisions`, `measurements`, `trials` for the code of paths not taken, and `bugs`, which has an entry for each bug, by area. [Its index](bugs/README.md) lists the fixed ones, [the README](../README.md#known-issues) the open ones, and [docs/limitations.md](../docs/limitations.md) the limits.

## Decisions that still hold

### Settlement

- [Certified roots replace demands](decisions/certified-roots.md)
- [How a hub gets its roots certified](decisions/certifier.md)
- [One root at a time](decisions/one-root-at-a-time.md)
- [One sum tree, with buckets](decisions/sum-tree.md)
- [How a validator checks a root](decisions/validator-checks.md)
- [A validator's store, and how it is refilled](decisions/validator-store.md)
- [A refill cannot trust its own progress](decisions/hedged-refills.md)
- [The ledger: 170 MB blocks on a replicated log](decisions/ledger-node.md)
- [Pausing accounts, raising the limit on pairs, and bounding the feeds](decisions/limits-of-a-hub.md)
- [The ledger's rules as a Solana program](decisions/solana-program.md)
- [A mirror between the fleet and Solana](decisions/solana-mirror.md)
- [A review of the Solana program and its mirror](decisions/solana-review.md)
- [Fees on Solana: defaults, wasted fees, and a deployment that can be repeated](decisions/solana-fees.md)
- [Credit waits in a float on the ledger](decisions/float.md)
- [The ledger draws its id](decisions/drawn-id.md)

### A hub's speed

- [Intake: one pipeline a thread, answers in order](decisions/intake.md)
- [Busy threads work on a beat](decisions/beats.md)
- [Several signatures at once, with a table for each key](decisions/signature-verifier.md)
- [Limbs of 52 bits, and a shorter way through intake](decisions/verifier-in-vectors.md)
- [After an audit of the signatures](decisions/signature-audit.md)
- [The deciding thread: from about 480 ns a voucher to 140](decisions/deciding-thread.md)
- [How the escrow holds 50 million pairs](decisions/escrow-layout.md)
- [Fresh memory is slow, and freed memory must stay](decisions/memory.md)
- [A large seal, and the memory that it took from under the escrow](decisions/large-seal.md)
- [Cheaper roots](decisions/cheaper-roots.md)
- [A changed pair costs validators and seals less](decisions/cheaper-pairs.md)
- [Roots are computed in idle time](decisions/idle-time.md)
- [Fewer entries and wake-ups](decisions/wake-ups.md)
- [Where a hub's CPU goes](decisions/hub-cpu.md)
- [The costs that do not fall with the load](decisions/fixed-costs.md)
- [A hub across zones](decisions/zones.md)
- [A voucher takes 82 bytes of the log](decisions/short-record.md)
- [Followers send their commands straight to each other](decisions/copies-between-followers.md)
- [Six trade-offs, and which of them the profile cares about](decisions/trade-offs.md)

### Replication and recovery

- [Replication: openraft, and what had to be built around it](decisions/replication-library.md)
- [The log: our own segment files](decisions/log.md)
- [Lanes: ordered, exactly-once commands from any replica](decisions/lanes.md)
- [Checkpoints that write what changed](decisions/checkpoint-layers.md)
- [Catching up from the layers that changed](decisions/catching-up.md)
- [A replica's return](decisions/returning.md)
- [Recovery keeps what it cannot use, and a log takes only what can be decoded](decisions/quarantine.md)
- [The restart gate, on real Raft](decisions/restart-gate.md)
- [A restart that skips the barrier](decisions/restart-witness.md)
- [Fencing a machine that was replaced](decisions/incarnations.md)
- [No replica gives up an entry that it knows to be committed](decisions/guard-of-commits.md)
- [Validators keep each group's anchor, and a start asks before Raft](decisions/anchors-of-groups.md)
- [Two replicas that restart together in new containers still wait for `member adopt`](decisions/two-replicas-in-new-containers.md)
- [Changing a group's members, and the machine that does not return](decisions/membership.md)
- [Leadership follows progress](decisions/leadership.md)
- [A starved leader steps aside](decisions/starved-leader.md)
- [A leader is judged by how long commands wait](decisions/leader-by-latency.md)
- [Elections between distant replicas, and the last seconds below ten](decisions/elections.md)
- [Hedging that does not feed congestion](decisions/hedged-calls.md)
- [A link survives streams that die](decisions/dead-streams.md)

### Clients, relays and overload

- [The link to a hub: when to leave a replica](decisions/client-link.md)
- [One state machine for the link, and one loop for thousands of links](decisions/flat-links.md)
- [One rule for pacing, and `market.toml` on one machine](decisions/pacing.md)
- [Relays](decisions/relays.md)
- [One loop for each thread of a relay](decisions/relay-loop.md)
- [What a small provider's exchange costs](decisions/cost-of-an-exchange.md)
- [Datagrams between providers and relays](decisions/datagrams.md)
- [Relays prefer their own zone](decisions/near-replicas.md)
- [One listener that charges every cost to a caller](decisions/listener.md)
- [Why honest callers still waited under a flood](decisions/flood-fairness.md)
- [One fair queue for vouchers, and when a sender sheds](decisions/fair-queue.md)
- [Limits that a faster hub outgrew](decisions/congestion-by-time.md)
- [How an operator weights or refuses a party](decisions/operator-rules.md)
- [After a failover: the backlog, not the election](decisions/after-a-failover.md)
- [The collapse after a blackout: answers waited behind new connections](decisions/collapse-after-a-blackout.md)
- [Where a fault's seconds go, and a backlog after a blackout](decisions/backlog-after-a-blackout.md)
- [A congested hub was slower than an uncongested one](decisions/working-off-a-backlog.md)
- [Checkpoints must gain on a flood of new pairs](decisions/flood-of-new-pairs.md)

### Charging

- [Selling by signed orders against one balance](decisions/orders.md)
- [The gateway keeps a call's money and answer in the store, and not in its own memory](decisions/gateway-on-orders.md)
- [Billing by usage](decisions/billing-by-usage.md)
- [Bills for other people's servers and clients](decisions/other-servers.md)
- [A call's charge follows what has left the gateway](decisions/undelivered-answers.md)
- [Parallel streams on a short deposit](decisions/short-deposit.md)
- [The default cap, and a gateway's places](decisions/gateway-limits.md)
- [What a gateway spends on a call and on a token](decisions/gateway-speed.md)
- [Selling MCP tools](decisions/mcp-tools.md)
- [Changing prices and keys while gateways serve](decisions/changing-a-running-gateway.md)
- [Refunds of unused credit](decisions/refunds.md)
- [Refunds from the float: the provider's side](decisions/refunds-from-the-float.md)
- [A pledge costs time, and never money](decisions/pledges-end.md)
- [One ending for a paid call](decisions/one-ending.md)
- [What hops and the gateway hold back](decisions/held-back-streams.md)
- [One dialler](decisions/one-dialler.md)

### A provider's store and watcher

- [One store for a provider](decisions/provider-store.md)
- [Orders in the embedded store](decisions/orders-in-the-log.md)
- [Where a store runs its commands](decisions/store-speed.md)
- [What the checks on a payment's way cost](decisions/cost-of-the-checks-on-payments.md)
- [One store in PostgreSQL for all of a provider's instances](decisions/shared-store.md)
- [A store's anchors are in its hubs' logs, and only credit without a voucher waits for them](decisions/store-anchors.md)
- [A signer's credit travels in its attempt ids](decisions/credit-in-the-attempt-id.md)
- [A small round of a store syncs its three files at once](decisions/a-rounds-syncs-at-once.md)
- [One door into a provider's store](decisions/one-door.md)
- [A fee for each open pair](decisions/fees-for-open-receipts.md)
- [Files go to format 12 and databases to 3, and no earlier release shares them](decisions/formats-12-and-3.md)
- [Converting providers' stores](decisions/converting-stores.md)
- [Converting the first release's data](decisions/converting-the-first-formats.md)
- [A store's first root, a hub's last payments, and smuggled requests](decisions/store-edges.md)
- [40,000 watchers](decisions/quiet-watchers.md)

### Paying

- [The wallet's rules under orders](decisions/wallet-orders.md)
- [One record of each move](decisions/record-of-a-move.md)
- [The wallets: limits on a call, bills, and the binding to an origin](decisions/wallet-limits.md)
- [The paying proxy](decisions/paying-proxy.md)
- [One proxy for many providers](decisions/many-providers.md)
- [A wallet's limits and names outlast it](decisions/lasting-budgets-and-keys.md)

### Testing and tools

- [A simulation that repeats](decisions/simulation.md)
- [A model of the settlement rules](decisions/model.md)
- [A model of the restart barrier, and the bugs that got past every check](decisions/barrier-model.md)
- [Cutting power and cables without root](decisions/real-faults.md)
- [A check by someone who has not read the code](decisions/independent-check.md)
- [The check of the promises, on orders](decisions/promises-on-orders.md)
- [Fuzzing guided by coverage](decisions/guided-fuzzing.md)
- [A load generator that is not the thing measured](decisions/bench-generator.md)
- [Checking every answer without keeping every answer](decisions/bench-checker.md)
- [A benchmark whose providers are really separate](decisions/separate-senders.md)
- [A benchmark of paid calls](decisions/shop-benchmark.md)
- [Local clusters that leave nothing behind](decisions/local-clusters.md)
- [Watching a fleet](decisions/watching-a-fleet.md)
- [How long the checks take](decisions/check-time.md)
- [One harness for the tests of real processes](decisions/one-harness.md)

## Decisions that were replaced, wholly or in large part

| Entry | Replaced by |
|---|---|
| [A dead or lying hub: the ledger's rules](decisions/disputes.md) | [Certified roots replace demands](decisions/certified-roots.md) |
| [The archive, and answering demands from it](decisions/archive.md) | [Certified roots replace demands](decisions/certified-roots.md) |
| [Checkpoints: whole, paced and taken in turns](decisions/checkpoints.md) | [Checkpoints that write what changed](decisions/checkpoint-layers.md) |
| [Fairness between payers: the hub advises, and the link holds back](decisions/fairness.md) | [One fair queue for vouchers, and when a sender sheds](decisions/fair-queue.md) |
| [Keeping receipts, and claiming without being asked](decisions/keeper.md) | [One store for a provider](decisions/provider-store.md) |
| [Payments whose answer is lost](decisions/lost-answers.md) | [One store in PostgreSQL for all of a provider's instances](decisions/shared-store.md) |
| [Hubs and relays as a store's witnesses](decisions/marks.md) | [A store's anchors](decisions/store-anchors.md) |
| [Paying over HTTP](decisions/paying-over-http.md) | [Selling by signed orders against one balance](decisions/orders.md) |
| [The SDKs: what an agent may believe](decisions/agent-sdks.md) | [The wallet's rules under orders](decisions/wallet-orders.md) |

## Measurements and reviews

- [Where the time goes](measurements/where-the-time-goes.md)
- [Where a paid call's time goes, before the work on it](measurements/paid-calls-baseline.md)
- [The baseline, and what others do on the same machine](measurements/baseline.md)
- [Speed against 2e0b9e42](measurements/speed-against-2e0b9e42.md)
- [Earlier figures](measurements/earlier-figures.md), and [the runs before those](measurements/earlier-runs.md)
- [Where the slowest 1% went](measurements/tail.md)
- [Bad half-minutes: the disk under the disk](measurements/cold-disk.md)
- [Separate machines: packets, not signatures](measurements/separate-machines.md)
- [Forty hubs: the slowest machine decides](measurements/forty-hubs.md)
- [The fleet at its true shape, and a spare window that follows the path](measurements/fleet-at-its-shape.md)
- [A full network: lost frames, and gaps that were too short](measurements/full-network.md)
- [The flood: 40,000 providers claim from 40 hubs](measurements/claim-flood.md)
- [What the gate costs](measurements/gate-speed.md)
- [A provider's speed, through its real path](measurements/provider-load.md)
- [A long run of the simulation](measurements/long-run.md)
- [What deployed channels and rollups do about disputes, and what we took from them](measurements/disputes-elsewhere.md)
- [What attacking certified roots found](measurements/settlement-attacks.md)
- [What a hostile review of the gateway and the wallets changed](measurements/gateway-review.md)
- [Trying to lose money with orders](measurements/breaking-orders.md)
- [Trying to break catching up, and the speed rewrites](measurements/breaking-the-rewrites.md)
- [Trying to break the newest features](measurements/breaking-new-features.md)
- [Second readings of the cures for the known losses](measurements/second-readings-of-the-losses.md)
- [Bugs that the fault checks found](measurements/bugs-found.md)
- [Tests that had been eased](measurements/eased-tests.md)
- [How the leads of the search of 0.2.0 ended](measurements/leads.md)
- [Planted bugs that a test caught only by chance](measurements/planted-bugs-by-chance.md)
- [The independent check on a slow host](measurements/independent-check-on-a-slow-host.md)
- [Drills of the operator's procedures](measurements/drills.md)
- [A newcomer's reading, and the guides followed](measurements/newcomer.md)
