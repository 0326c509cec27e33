# No replica gives up an entry that it knows to be committed

## The problem

Raft's proof holds within one history. After most of a group is restored there are two, and the one with the later term overwrites the other. Histories were compared only at the restart barrier, so [replicas that met later compared nothing](../bugs/replicas/running-replica-overwrites-a-returned-majority.md). On real processes the returned machines lost a receipted payment.

## The options

| Option | Cost | Outcome |
|---|---|---|
| Compare milestones by a call on each new link | A round trip in every election | Rejected |
| Refuse only the truncation, in the log | None | It saves the disks, but the group follows the later term and stalls. Kept as a last defence, for a request that has waited in Raft's queue |
| Send the whole lineage with each message | 30 bytes for each election, in every heartbeat | Rejected |
| Send the last four runs with votes and heartbeats, and the whole lineage once on each link for entries and with a checkpoint | At most 142 bytes in a heartbeat | **Chosen** |

The rule is `History::judge`, which does no I/O. A sender with an outdated ballot passes, since Raft must tell it that it is deposed. If four runs do not reach back to the receiver's commit, a vote passes, since a voter gives up nothing. A heartbeat then waits until the link for entries has been admitted.

## Runs have names

Two histories can have the same leader in the same term at the same index. A run's stamp told them apart only from its first batch on, and a leader's first entry was blank. The log now stores that entry as a batch with one `Item::Floor`, which names the leader's random boot and does nothing. A boot never leads twice under one ballot. That item was already in the format, so no file is converted.

Stamps were read from the disk when needed. A vote must not wait for a slow reader, so the log's index now keeps each run's stamp, and a lineage is computed without waiting.

## What else had to change

- **The audit.** The majority's digests would have outvoted the other replica, whose next start then sets its state aside and later removes it. Remembering which peers were refused is not enough: a follower of the other history never sends anything to refuse. So a digest now comes with its entry's run, and only equal entries are compared.
- **The cap.** The plan was a lineage with no cap. It travels in one frame with the manifest, so it keeps one, of 262,144 runs. Reaching it costs no data: where the leader's lineage does not reach back to a replica's commit, that replica copies its files before it takes a checkpoint.
- **Upgrades.** A checkpoint of 0.2.0 has no lineage, so every laggard would have copied its folder. The lineage now begins at the oldest entry that the log still has, and logs that share an entry need no copy.

`--unsafe-skip-restart-barrier` still gives up what the disk held before that start. What is committed afterwards is guarded.
