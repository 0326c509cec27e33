# Pausing accounts, raising the limit on pairs, and bounding the feeds

**The problem.** A busy or full hub could only be closed, which is permanent and stops top-ups. And 40 hubs added 345,600 events of roots to the ledger's feeds each day, for ever.
The ledger's id and stored rows must not change, and a program of the earlier release cannot decode anything new.

## The two actions

| Question | Choice | Turned down |
|---|---|---|
| Where the pause is stored | A table of its own. An empty table leaves no chunk, so checkpoints keep their bytes | A field in the hub's row, which needs a migration |
| What a payer is told | `HubFull`, which every client knows | A new failure, which an earlier client would take for a broken connection |
| How `deposit` avoids a paused hub | A new query, on a connection of its own, since an earlier ledger hangs up on it | A field in `HubInfo`, which breaks every client. Trying hubs in turn, which costs a fee for each |
| How hubs and validators learn of a higher limit | From `HubInfo`, which both already read at every block | An event, which an earlier hub cannot decode |
| What stops a replay of approvals | The limit only rises, and approvals expire | A counter in the hub's row |

The limit has no place in the feed's order. So a validator that reads it later than its hub could refuse one offer as `TooManyPairs`, and raise its alarm. The hub then offers the root again.

## The feeds

A feed keeps the events of its newest 4,096 roots, which is as many as a validator remembers. A hub needs only its newest, and one that was restored from a backup still meets a root that is not its own.
Feeds are in no digest, and a removed event keeps its place in cursors. A checkpoint of the earlier release is trimmed as it loads.

Deposits, requests and registrations stay, because a validator that starts reads them all, as does a `move` that was cut short. Each has paid a fee. Dropping them would need a summary that validators can start from, which is not built.
