# Drills of the operator's procedures

The drills below were carried out with the first design of settlement, in which a shared archive had the validators' place. The procedures for validators,
and for admitting, moving and retiring a hub, are played on local processes by `crates/cli/tests`, and have not been tried on separate machines.

| Procedure | Commit | Carried out |
|---|---|---|
| A new fleet, with an archive in S3 | `e8374b9` | This row and the next five were one drill, as written, on six machines, with windows of seconds and a few payments |
| A rolling upgrade | `e8374b9` | From a trial build of `b67da34`, for the hub and the ledger. All 21 payments made meanwhile succeeded |
| Replacing a machine | `e8374b9` | With a folder put back without its data. On that trial build, a machine was also destroyed and replaced at 500,000 receipts a second: it served 24 s after its start, as the load ended |
| The gate, a lost majority | `e8374b9` | After the lost majority, the survivor had had every receipt |
| A frozen hub | `e8374b9` | All three folders were removed. The provider got exactly its 135, and the payer its 865, by `exit --account` after it had moved |
| Adding a hub | `e8374b9` | The payer moved to it and paid, and the provider claimed |
| The systemd units | `c580eb1` | Both, under systemd 252 in three containers, with a shared folder for the archive: a payment, a claim, a restart of each hub replica, and a `kill -9` that systemd repaired |
| The container | `2bf2202` | Built with Buildah and run with Podman, not Docker, and on **stand-ins for its two base images,** made from Debian 12 and Rust 1.95. It could not open an S3 archive, for lack of certificates. With those added, a ledger and a hub ran in it, and posted roots through S3 |
| A benchmark on separate machines | `5f3508b` | With 1, 4 and 40 hubs, again at `bba74ca`, and with 1 and 4 at `de57eb3` |

## Room for a failure without relays

A failed replica's connections move to the others. These are the figures for 40,000 providers:

| Replicas | Descriptors each | Room with one down | |
|---|---|---|---|
| 3 | 20,000 | 34,000 | **6,000 wait** for as long as the fault lasts: we measured outages of 19 and 18 s for a fault of 15. No cap can help: two such processes cannot hold 40,000 sockets and their own files |
| 5 | 20,000 | 68,000 | Killing the leader left nobody out, and no wait was over 1.3 s (measured) |
| 3 | 65,536, as the unit asks | 125,000 | Reckoned: our machines allow only 20,000 |
