# Hubs and relays as a store's witnesses

[Anchors](store-anchors.md) have replaced this design.

A store that went back in time together with its machine was noticed only by its position on the ledger, which can be ten minutes old. Payers could spend the credit of that moment again.

| Witness | Why not, or why |
|---|---|
| Each pair's total at its hub | A sale from credit changes no total, and a payment that another store took would condemn a sound one. |
| A wallet's last bill | The payer who gains by an old copy would have to show it. |
| A command in the hub's log | It would outlast a restart of the whole hub. But it is a free replicated write for every provider, outside the fair queue, and a new format of log and checkpoint. Not built. |
| A signed mark in the memory of three replicas or relays | Chosen. It needs no fee, no sync and no format. |

- **No sale waits for its mark.** That would add two round trips to each call, and stop sales from credit at a dead hub. The mark is sent as the answer is, on a connection that is already open.
- **A replica also writes its marks to a file,** behind its answers. That was added later, since restarts of a whole hub are routine.
- **A mark is signed,** or a dishonest hub could stop any provider by inventing one.
- **In PostgreSQL it names a session and its commit,** and not the store's position. A lagging standby on which another instance sells would soon pass any position, but never gets a dead session's commit.
- **Upkeep leaves no mark,** so an idle copy never condemns the store that is in use.
- **A start asks every live hub,** since an old copy need not know at which hubs its store went on to sell.

It costs each process three more connections, and a signature and a frame of about 160 bytes on each for every commit that sells. A witness keeps at most 2.3 kB for each provider.
Each start and each command shakes hands with every relay, and with a hub's replicas [unless its relays have a mark](../bugs/relays/empty-relay-hides-a-mark.md). It waits up to 2 s for a hub that is wholly silent. None of that has been measured under load.
