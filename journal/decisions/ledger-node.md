# The ledger: 170 MB blocks on a replicated log

**The problem.** One claim over 40 hubs of 40,000 providers is 28,409 bytes (a test pins this), so a full block of them is 170 MB, every 2 s.
Earlier measurements put one TCP stream between rented machines at about 50 MB/s. And checking the block's 240,000 proofs on the state machine's thread
would be nearly 4 million hashes. The block must still appear all at once, and keep its pace across a change of leader.

**Options.** Only the last was built; the others fell to arithmetic.

| | Log for each follower | Trouble |
|---|---|---|
| A block is one log entry | 85 MB/s, in 170 MB lumps | Heartbeats starve behind it |
| The leader queues in memory, and logs a block in pieces | 85 MB/s | The queue dies with the leader, so every claimant resends. Half-made blocks need hiding and finishing |
| Check first, log what is left, and replicate the queue | 7 MB/s | Replicas trust each other's checks, as a hub's already do |

The step that made it work: a proof can be checked without knowing the root. Walking it gives the one root it leads to, so any core of any replica reduces
a row to (hub, epoch, that root, the amount), and the state machine only compares. The claim shrinks from 28,409 bytes to 2,285. The limits of R10 still count the
transaction as it was sent. With the queue in replicated state, a block is a 17-byte command that executes in one step, "queue full" is a verdict that all replicas agree on,
and "queued" is a promise that survives failover.

**Measured,** once, with three replicas and the client in one process on loopback, on a 32-core machine at a load average of about 60. 40,000 claims of 40 rows were all paid in 14.6 s
(R10's floor is 13.3 s), in six full blocks and a part, 2.002 to 2.017 s apart. Full blocks held 160 to 170 MB. A transfer sent in the middle took 1.2 s.
A replica's folder ended at 88 MB, for 1.1 GB of transactions.

## Smaller decisions

- **Persistent maps (`imbl`) for every table.** A copy of the state is then free, and gives checkpoints, readers that never see half a block, and tests that compare before with after.
  With 3 million accounts, a checkpoint begins in 20 µs and streams 653 MB in 0.6 s. The price is memory, 1.3 GiB, and 14 s to build that genesis at each start (on the same machine, at a load average over 100).
- **Ids and expiry, not sequence numbers.** One process sends 40,000 claims at once, and a sequence number would make them wait for each other at every gap.
  A transaction is good for 150 blocks and remembered for at least 300. In between, "expired" is proof that it never ran, so a client may safely sign again.
- **The pace runs from when the leader applied the last block.** That is never before the block was committed, so no new leader can be early, and no two clocks are compared.
  Blocks drift late by one commit each, which R10 allows.
- **Lanes take turns,** instead of strict priority. A strict order would let free transfers starve claims, and fixed shares would waste room in a flood.
- **A full replica drops its quietest connection.** Refusing the newest would let silent sockets keep a hub from posting its root.

## What is left

- Transactions are free, so a flood of junk can crowd the ordinary lane. A real chain charges for that.
- Roots and feeds are kept for ever, as a chain's history is. Memory grows with them.
- Keys of genesis accounts are not tested for weakness: at about 50 µs a key (an earlier measurement), 6 million would take five minutes at every start.
