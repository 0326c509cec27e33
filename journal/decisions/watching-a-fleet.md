# Watching a fleet

**The problem.** Operators need metrics, health and a page. But the nodes must stay free of HTTP,
since the simulation runs them, and a hub cannot afford a shared counter or a clock reading for each voucher.
The options below were weighed by reading the code. None was timed, and neither was the result.

**Counting.** A batch's vouchers enter the log together and are answered together, so they have one
wait. The hub adds the batch's size to one bucket: two clock readings and five atomic additions for
up to some 300 vouchers, and the histogram is still weighted by voucher. The price is that time
spent before a sender's turn is not seen.

**Getting the numbers out.**

| Option | Why not |
|---|---|
| A global recorder, as with the `metrics` crate | It keeps a second copy of each node's status, and many nodes share a process in the simulation |
| The HTTP port asks its own node, as a client | No plumbing at all, and our first plan. But strangers can fill a hub's anonymous places, and would then make every replica look unready |
| Add the histogram to `Status` | Every link uses `Status` as its ping, and it would break clients written from the protocol |

So a node hands its process a `Probe`, which is read at each scrape, and `prometheus-client` encodes
it. The waits also got a query of their own, `Traffic`.

**The page is only a client.** It holds no key and needs no list of metrics ports: it finds the hubs
on the ledger, and checks each proof against the ledger's root. The server surveys once a second,
however many watch, and keeps two minutes, so the plots are full when the page opens. A restarted
replica's replay would look like a burst of receipts, so only serving replicas count towards the rate.
The plots are some 50 lines of SVG, which was less than vendoring a library for three line charts.

**Checks.** CI opens the page in Chromium, and reads the metrics with Prometheus's strict parser. That
parser caught our one wrong guess: we gave the last bucket the bound `f64::MAX`, which the library does
not write as `+Inf`. The alert rules were run once by hand in Prometheus 2.42, against six nodes. None
fired while they were healthy; with two ledger replicas killed, `GroupNotServing` and `LedgerStalled`
fired. The rules for a frozen, slow, lagging or gated hub, and for a backlog, have not been seen to fire.

## Alerts that were only ever read as text

A real Prometheus beside twelve nodes showed that the two alerts about a hub's lease and lag were silent unless it also scraped the ledger, since `scalar()` of nothing is NaN. A hub that had retired in good order paged,
a dead validator did not, and nothing watched disks, memory or restarts. Writing the cases found one more: a hub whose epoch is over a third of its lease paged in every epoch.

`tests/alerts` now gives promtool a healthy fleet with one change, and names exactly the alerts that must fire, so a rule that pages for nothing fails too. A real Prometheus in the tests would have to wait out `for: 10m`.
The hub's lease and the ledger's height go to the metrics directly, and not through its public status, which would have changed the protocol.

A CPU quota and a memory limit are now measured and alerted on. A leader still hands over only for time that its host steals, and not for a quota.

SIGHUP ended a node, and systemd took that for a clean exit. The units now always restart, and a process without a terminal ignores the signal. To ignore it always would leave a node running after its terminal had closed.
