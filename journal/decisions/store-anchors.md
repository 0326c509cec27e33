# A store's anchors are in its hubs' logs, and only credit without a voucher waits for them

[Marks](marks.md) leaked because nothing waited for them, and because each replica and relay had its own. Four bugs followed: a copy passed [when its witnesses were away](../bugs/refunds/old-copy-with-no-witness.md), [a stale relay hid a mark](../bugs/relays/stale-relay-hides-a-mark.md), [no mark could vouch for a sound store](../bugs/stores/sound-store-is-refused.md), and [`adopt-store` could not stop a source](../bugs/stores/adopt-store-changes-nothing.md).

Now each hub keeps an *anchor* of each store in its replicated state: a run and a count. The same run may raise it. Another run must read it, find it in its own history, and swap it.

## Who waits

| Option | Cost | Why not, or why |
|---|---|---|
| Every sale | 0.69 anchors a voucher, in a simulation of 40,000 providers with a 10 ms round trip | It nearly doubles the log's records. |
| None, with the credit in each attempt id | Nothing | Credit that is spent with no later voucher leaves no trace. |
| A sale with no voucher, and a refund | A sync and a round trip for those, and at most one anchor a second for the rest | Chosen. |

Our first form let any receipt excuse an order. A second reading showed that vouchers of one unit then sold all the spent credit of a copy that had started unchecked, although the hub that gave those receipts held an anchor which the copy lacked.
So a sale that needs older credit beside its voucher waits too, but only until its hub has taken one anchor from this process. The model leaves that wait out, so its bound is the looser one.

The later payments of a call do not wait. A copy either has that call under way, or lacks the anchor of its start, and a stream should not stall with its hub.

## Where the count is

| Option | Why not, or why |
|---|---|
| Every selling commit raises a count, and the sale then waits for its anchor | This was the first design. It changes both formats, and in PostgreSQL it puts one more shared row in every commit. A wait that fails must also undo the sale, which cannot be done for a settlement: its copy has the same token, and may be the one that its service acts on. |
| A commit of its own raises the count, the hubs swap, and then the sale is committed | Chosen. It is one small record, with the same code for both back ends, and a failed wait has nothing to undo. A copy with the anchor and without the sale was made while that call was under way, which is the same bound. |

The price is one more sync for a sale from credit. Also, a copy that is made in the second after a running store's last sale has every sale and still lacks the last anchor, so it counts as old. A stop sends that anchor first.
Raising the count as soon as sales pause would shorten that second, but adds a commit to most calls of a quiet gateway, so it was not built.

A run is one process's in a file. In PostgreSQL it is one server's, so that instances do not swap against each other, and the write names the server that was read.

Two faults of our first build were found by existing scenarios:

- **A standby that lagged condemned its primary.** The count was raised on a session of its own, which had lost no commit, so after a promotion it anchored a history that lacked the very sale it was for. It now uses the session that sells. That was not enough: the standby still passed its check in the second before that anchor, and other sessions wrote to it. So a new server must also have the process's own last sale.
- **Slow syncs added up.** Each step waited for the last one's whole round of syncs. Steps now overlap and wait only for the log, and an order whose voucher was overtaken anchors before its next commit.

## What the joined model showed

The anchors and the credit in attempt ids had been modelled apart. [The joined model](../../crates/testing/model/src/copies.rs) has both, with catching up switched on and off. It finds seven planted mistakes, and a loss if any of its three allowances is dropped.

- **A sale with a voucher must be anchored at all of its signer's hubs.** With only its own, one copy spends old credit beside a voucher at a second hub, while the other spends it at the first, and they never meet. So each reply of the rules lists the signer's hubs.
- **Catching up widens the limit at frozen hubs.** A copy that lacks the anchor can take a pair's last credit from the attempt id, and spend it without a voucher once that hub freezes. Our first bound had only the copy's own credit, and failed in 14 steps.
- **The count must rise after the order has come.** An anchor that is merely current stops no copy that was made since the last sale.

With three runs it has 5.7 million states, and 3.5 million without catching up. The check plays two runs and a freeze.

## Smaller choices

- **A tag of 8 bytes, and no signature.** A record in the log has 46 bytes, where a signed one would have 134 and a voucher has 99 or more. The secret is derived from the hot key and the store's name, and then saved. So a copy from before it was saved has it, and a new hot key changes nothing. A hub that also had a stolen hot key could stop a store, as it could before.
- **A hub keeps four stores' anchors for each part.** Our first form kept one for each provider. A successor's sale would then erase its predecessor's anchor, and a forgotten store that still ran would erase its successor's. The same anchors tell a restored backup which orders may have run.
- **A damaged history is no memo.** Starting it afresh would condemn a sound database, and trusting it would pass an old one. So `repair-store` makes the store a backup of itself.
- **The anchors are in the provider's row,** behind a spare bit, so older checkpoints are read as they are.
- **A replica proposes one entry of anchors at a time,** with at most 16 of one provider's, since anchors pay no fee and pass no fair queue.
- **A store in a new container keeps its generation.** A new one would cost a fee at each start, and a trial of a copy would take the store from its machine.

## What it costs a hub

The aim was at most 5% of a hub's CPU and bytes on `market.toml`. **The bytes meet it. The CPU is at the line, and these runs do not show it to be under.**

Each round played `meterline bench workloads/market.toml --scale 0.7` for 25 s, on a release build and 32 cores of an AMD EPYC with the `avx2` verifier. It ran `8765dfb2`, then `977db2ab` without `anchors = true`, and then with it. Every run served 356,000 or 357,000 vouchers a second, with none unserved and no violation. CPU and bytes are for one receipt.

| Round | Program | Hub, µs | Relays, µs | Replication, bytes | Disk, bytes | p99, ms | Longest, ms | Stolen cores |
|---|---|---|---|---|---|---|---|---|
| 1 | `8765dfb2` | 16.6 | 10.7 | 223 | 193 | 24 | 57 | 0.3 |
| 1 | No anchors | 16.1 | 11.4 | 223 | 186 | 111 | 257 | 5.3 |
| 1 | 819,325 anchors | 17.4 | 14.1 | 228 | 196 | 531 | 1,378 | 5.9 |
| 2 | `8765dfb2` | 16.5 | 11.5 | 223 | 194 | 25 | 91 | 1.1 |
| 2 | No anchors | 15.7 | 10.9 | 223 | 194 | 23 | 66 | 0.4 |
| 2 | 836,032 anchors | 16.7 | 13.9 | 230 | 195 | 273 | 1,370 | 0.9 |
| 3 | `8765dfb2` | 15.6 | 10.7 | 223 | 193 | 23 | 110 | 0.1 |
| 3 | No anchors | 16.6 | 11.8 | 223 | 193 | 45 | 141 | 3.2 |
| 3 | 838,957 anchors | 16.8 | 14.0 | 230 | 194 | 82 | 295 | 2.5 |

The counts include 5 s of warm-up, so there is about one anchor for 13 vouchers.

- **The hub's CPU** rose by 8.1%, 6.4% and 1.2%, or by 4.3% between the medians. The quietest round had 6.4%.
- **Its replication** rose by 2 to 3%. The bytes between relays and the hub were not counted.
- **The relays' CPU rose by 19 to 28%,** which we had not expected. We did not profile it. An anchor takes a relay's path for queries, and a packet each way that no voucher shares. Sending it in a voucher's frame is the next thing to try.
- **The slowest answers were worse in every round,** even the quiet one. The senders' own CPU rose by about 30% on the same machine, so these runs do not say whether the cause is there, at the relays or at the hub.

The earlier runs of `market.toml` had no marks, which real gateways did send. So this is the cost against sending nothing. Sales with no voucher are not in the workload.

## Why the waits grew

These runs had four cores of a busy Xeon for everything, one relay and the program from before the change. They show causes, and no figure for a full machine.

| Senders, vouchers a second | Anchors | Hub, µs | Relay, µs | p99, ms | What the profile showed |
|---|---|---|---|---|---|
| 8,000, 20,000 | None | 72 | 13.8 | 42 | |
| | 57,550 | 67 | 18.7 | 365 | The median second had 26 ms, for 23. One stall, of 60 ms without anchors, became 580 |
| 12,000, 52,000, which overloaded the relay | None | 19 | 11.4 | 7,352 | No link reconnected |
| | 53,457 | 33 | 10.0 | 10,248 | **Handshakes led the growth at the hub's intake,** and 941 links reconnected |

**A denied anchor costs a handshake.** A relay queued at most 1,024 queries for a hub. With 10,000 providers that is a stall of a tenth of a second. An inquirer that is denied leaves for the next relay, and then for the hub, where it has no connection yet. So one short stall set off thousands of handshakes, on the threads that carry vouchers.
The queue of covered queries now holds 16,384, and denies those that have waited a second. A bound by age keeps what the short queue was for: a hub that is too far for all queries still answers full turns. A stall of over a second still scatters the inquirers.

**That is not the only cause.** The run with 8,000 senders showed no handshakes at the hub. There the relay, with a third more work, took nearly a second to get over a stall.

**An anchor itself cost the hub about 7 µs,** over its three replicas, by the growth of the symbols that it uses. At one for 13 vouchers that is 0.5 µs a receipt. About a fifth was two verifications of the head's checksum, which only a denial now makes. A second reader saw that this left an unverified copy as the only bar to an anchor at a frozen hub. So the escrow refuses that too, which also covers a replica whose copy lags.

**An anchor does not ride in a voucher's frame.** It follows its sale's commit, so it would have to wait for the next voucher. In `market.toml` the provider of rank k has about 41,000 / k a second. Only the first 4,000 have one within 100 ms, and they send a seventh of the anchors. To save most packets it would have to wait a second, which doubles what an old copy can lack.
