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

The cost to a hub on `market.toml` is measured by running it with and without `anchors = true`.
