# Journal

One file for each decision: the problem and how we knew, what we tried with its numbers, what we
chose and why, and where we guessed wrong. Entries say what was true when they were written;
[ARCHITECTURE.md](../ARCHITECTURE.md) says what is true now.

"Earlier measurements" are from throw-away experiments made before the first commit, on the same
kind of machine. They cannot be rerun from this repository. Nor can those from a
"throw-away driver" or an experimental build. All other figures can.

Each bug has an entry named `bug-*.md`. [bugs.md](bugs.md) lists the fixed ones, [the README](../README.md#known-issues) the open ones, and [docs/limitations.md](../docs/limitations.md) the limits.

## Decisions that still hold

### Settlement

- [Certified roots replace demands](certified-roots.md)
- [How a hub gets its roots certified](certifier.md)
- [One root at a time](one-root-at-a-time.md)
- [One sum tree, with buckets](sum-tree.md)
- [How a validator checks a root](validator-checks.md)
- [A validator's store, and how it is refilled](validator-store.md)
- [A refill cannot trust its own progress](hedged-refills.md)
- [The ledger: 170 MB blocks on a replicated log](ledger-node.md)
- [Pausing accounts, raising the limit on pairs, and bounding the feeds](limits-of-a-hub.md)
- [The ledger's rules as a Solana program](solana-program.md)
- [A mirror between the fleet and Solana](solana-mirror.md)
- [A review of the Solana program and its mirror](solana-review.md)
- [Fees on Solana: defaults, wasted fees, and a deployment that can be repeated](solana-fees.md)

### A hub's speed

- [Intake: one pipeline a thread, answers in order](intake.md)
- [Busy threads work on a beat](beats.md)
- [Several signatures at once, with a table for each key](signature-verifier.md)
- [After an audit of the signatures](signature-audit.md)
- [The deciding thread: from about 480 ns a voucher to 140](deciding-thread.md)
- [How the escrow holds 50 million pairs](escrow-layout.md)
- [Fresh memory is slow, and freed memory must stay](memory.md)
- [A large seal, and the memory that it took from under the escrow](large-seal.md)
- [Cheaper roots](cheaper-roots.md)
- [Roots are computed in idle time](idle-time.md)
- [Fewer entries and wake-ups](wake-ups.md)
- [Where a hub's CPU goes](hub-cpu.md)
- [The costs that do not fall with the load](fixed-costs.md)
- [A hub across zones](zones.md)
- [Six trade-offs, and which of them the profile cares about](trade-offs.md)

### Replication and recovery

- [Replication: openraft, and what had to be built around it](replication-library.md)
- [The log: our own segment files](log.md)
- [Lanes: ordered, exactly-once commands from any replica](lanes.md)
- [Checkpoints that write what changed](checkpoint-layers.md)
- [Catching up from the layers that changed](catching-up.md)
- [A replica's return](returning.md)
- [Recovery keeps what it cannot use, and a log takes only what can be decoded](quarantine.md)
- [The restart gate, on real Raft](restart-gate.md)
- [A restart that skips the barrier](restart-witness.md)
- [Fencing a machine that was replaced](incarnations.md)
- [Changing a group's members, and the machine that does not return](membership.md)
- [Leadership follows progress](leadership.md)
- [A starved leader steps aside](starved-leader.md)
- [A leader is judged by how long commands wait](leader-by-latency.md)
- [Elections between distant replicas, and the last seconds below ten](elections.md)
- [Hedging that does not feed congestion](hedged-calls.md)
- [A link survives streams that die](dead-streams.md)

### Clients, relays and overload

- [The link to a hub: when to leave a replica](client-link.md)
- [One state machine for the link, and one loop for thousands of links](flat-links.md)
- [One rule for pacing, and `market.toml` on one machine](pacing.md)
- [Relays](relays.md)
- [One loop for each thread of a relay](relay-loop.md)
- [Datagrams between providers and relays](datagrams.md)
- [Relays prefer their own zone](near-replicas.md)
- [One listener that charges every cost to a caller](listener.md)
- [Why honest callers still waited under a flood](flood-fairness.md)
- [One fair queue for vouchers, and when a sender sheds](fair-queue.md)
- [Limits that a faster hub outgrew](congestion-by-time.md)
- [How an operator weights or refuses a party](operator-rules.md)
- [After a failover: the backlog, not the election](after-a-failover.md)
- [The collapse after a blackout: answers waited behind new connections](collapse-after-a-blackout.md)
- [Where a fault's seconds go, and a backlog after a blackout](backlog-after-a-blackout.md)
- [A congested hub was slower than an uncongested one](working-off-a-backlog.md)
- [Checkpoints must gain on a flood of new pairs](flood-of-new-pairs.md)

### Charging

- [Selling by signed orders against one balance](orders.md)
- [The gateway keeps a call's money and answer in the store, and not in its own memory](gateway-on-orders.md)
- [Billing by usage](billing-by-usage.md)
- [Bills for other people's servers and clients](other-servers.md)
- [A call's charge follows what has left the gateway](undelivered-answers.md)
- [Parallel streams on a short deposit](short-deposit.md)
- [The default cap, and a gateway's places](gateway-limits.md)
- [Selling MCP tools](mcp-tools.md)
- [Changing prices and keys while gateways serve](changing-a-running-gateway.md)
- [Refunds of unused credit](refunds.md)

### A provider's store and watcher

- [One store for a provider](provider-store.md)
- [Orders in the embedded store](orders-in-the-log.md)
- [Where a store runs its commands](store-speed.md)
- [What the checks on a payment's way cost](cost-of-the-checks-on-payments.md)
- [One store in PostgreSQL for all of a provider's instances](shared-store.md)
- [Hubs and relays as a store's witnesses](marks.md)
- [Converting providers' stores](converting-stores.md)
- [Converting the first release's data](converting-the-first-formats.md)
- [A store's first root, a hub's last payments, and smuggled requests](store-edges.md)
- [40,000 watchers](quiet-watchers.md)

### Paying

- [The wallet's rules under orders](wallet-orders.md)
- [One record of each move](record-of-a-move.md)
- [The wallets: limits on a call, bills, and the binding to an origin](wallet-limits.md)
- [The paying proxy](paying-proxy.md)

### Testing and tools

- [A simulation that repeats](simulation.md)
- [A model of the settlement rules](model.md)
- [A model of the restart barrier, and the bugs that got past every check](barrier-model.md)
- [Cutting power and cables without root](real-faults.md)
- [A check by someone who has not read the code](independent-check.md)
- [The check of the promises, on orders](promises-on-orders.md)
- [Fuzzing guided by coverage](guided-fuzzing.md)
- [A load generator that is not the thing measured](bench-generator.md)
- [Checking every answer without keeping every answer](bench-checker.md)
- [A benchmark whose providers are really separate](separate-senders.md)
- [Local clusters that leave nothing behind](local-clusters.md)
- [Watching a fleet](watching-a-fleet.md)
- [How long the checks take](check-time.md)
- [One harness for the tests of real processes](one-harness.md)

## Decisions that were replaced, wholly or in large part

| Entry | Replaced by |
|---|---|
| [A dead or lying hub: the ledger's rules](disputes.md) | [Certified roots replace demands](certified-roots.md) |
| [The archive, and answering demands from it](archive.md) | [Certified roots replace demands](certified-roots.md) |
| [Checkpoints: whole, paced and taken in turns](checkpoints.md) | [Checkpoints that write what changed](checkpoint-layers.md) |
| [Fairness between payers: the hub advises, and the link holds back](fairness.md) | [One fair queue for vouchers, and when a sender sheds](fair-queue.md) |
| [Keeping receipts, and claiming without being asked](keeper.md) | [One store for a provider](provider-store.md) |
| [Payments whose answer is lost](lost-answers.md) | [One store in PostgreSQL for all of a provider's instances](shared-store.md) |
| [Paying over HTTP](paying-over-http.md) | [Selling by signed orders against one balance](orders.md) |
| [The SDKs: what an agent may believe](agent-sdks.md) | [The wallet's rules under orders](wallet-orders.md) |

## Measurements and reviews

- [The baseline, and what others do on the same machine](baseline.md)
- [Speed against 2e0b9e42](speed-against-2e0b9e42.md)
- [Earlier figures](earlier-figures.md), and [the runs before those](earlier-runs.md)
- [Where the slowest 1% went](tail.md)
- [Bad half-minutes: the disk under the disk](cold-disk.md)
- [Separate machines: packets, not signatures](separate-machines.md)
- [Forty hubs: the slowest machine decides](forty-hubs.md)
- [The fleet at its true shape, and a spare window that follows the path](fleet-at-its-shape.md)
- [A full network: lost frames, and gaps that were too short](full-network.md)
- [The flood: 40,000 providers claim from 40 hubs](claim-flood.md)
- [What the gate costs](gate-speed.md)
- [A provider's speed, through its real path](provider-load.md)
- [A long run of the simulation](long-run.md)
- [What deployed channels and rollups do about disputes, and what we took from them](disputes-elsewhere.md)
- [What attacking certified roots found](settlement-attacks.md)
- [What a hostile review of the gateway and the wallets changed](gateway-review.md)
- [Trying to lose money with orders](breaking-orders.md)
- [Trying to break catching up, and the speed rewrites](breaking-the-rewrites.md)
- [Trying to break the newest features](breaking-new-features.md)
- [Bugs that the fault checks found](bugs-found.md)
- [Tests that had been eased](eased-tests.md)
- [How the leads of the search of 0.2.0 ended](leads.md)
- [Planted bugs that a test caught only by chance](planted-bugs-by-chance.md)
- [The independent check on a slow host](independent-check-on-a-slow-host.md)
- [Drills of the operator's procedures](drills.md)
- [A newcomer's reading, and the guides followed](newcomer.md)
