# A replica that computed wrongly, as from bad memory, gave wrong receipts for about a quarter of a second

State: fixed
Found by: a search of the project's own records
Cost: An answer waits for a majority to apply its entry, which is about one more round trip between replicas for the leader's clients; each replica keeps one more link to each peer, and sends it a digest for each entry; the effect on speed was not measured.

**How it showed.** A replica answered a command as soon as it had applied it. If its result was wrong, that answer and those that followed left before the next comparison with its peers.
On real processes, a flipped bit in a deposit gave one receipt beyond that deposit. No root held such a receipt.

**The cause.** Results were compared by sampling, after the answers had left.

**The fix.** Replicas stream their digests to each other, and each holds its outputs and reads until a majority has the same digest at that entry or a later one (`replica::confirm`).
What is held when a checkpoint replaces the state is given up as unknown, since later digests say nothing about it. A replica whose answers stay unconfirmed sends its clients elsewhere.

[An exception for a peer with a backlog](unchecked-beside-a-backlog.md) was removed later. [Reads of damaged state](../stores/read-of-a-damaged-row.md) needed a fix of their own.

**The tests.** `a_replica_whose_results_differ_gives_no_answer_from_them`, `a_replica_whose_results_differ_answers_no_read_from_them`, and those of `confirm::tally` and `confirm::outbox`.
