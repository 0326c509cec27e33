# Files go to format 12 and databases to 3, and no earlier release shares them

**The problem.** Release 0.2.0 could run on one database with its successor. So no row could grow, and two open bugs had rejected their cure for that reason. A refund's transaction was even saved as text inside another one. Each instance also noted its store's name, and dated old credit, for the sake of that release.

**The decision.** Convert once, at the first open, in one transaction. The upgrade stops all of a provider's instances, as the documents already asked.

| Question | Chosen | Not chosen |
|---|---|---|
| A file's log | Its rows are replayed into the snapshot, and its records keep their ids, so the store's position does not move. | To convert each change where it lies. A balance now has sums over its calls, which no single change knows. |
| A database's rows | All at once | A version in each row would keep two readers for ever. |
| An earlier instance that still sells | The conversion is refused if a lease is renewed within 3 s. Else any command that only reads would stop the shop. | To refuse for any live lease, which a killed instance leaves for 6 s. |
| One that is only paused | The functions that read and write have new names, so it can do neither, and finds the new format when it reconnects. | The format's number alone is read only by a new connection. On an old one it could write a new signer's row in the old form. |
| A damaged row | It is left as it is, for `repair-store`. | To refuse would leave the operator to find the earlier program. |

Two planned fields were not needed. The table `pair` already has takings by account, so `received` got no such column. A store's kind and its anchors are records of their own.
