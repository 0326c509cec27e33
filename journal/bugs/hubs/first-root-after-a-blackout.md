# After a whole hub restarts, its first root waits until every pair has been hashed

State: open
Symptom: After a whole hub with tens of millions of pairs restarts, its first root takes far over 10 s. Receipts wait for roots only if the lease has run out, or a provider is at its cap.
Found by: the benchmark, with `recovery.toml`

No answer is wrong, and nothing is lost.

**The cause.** A checkpoint holds the leaves and not the trees, so each replica rebuilds those. In a failover the others have theirs. After a blackout nobody does.
A hub whose lease has run out may also need two roots, since the one that was sealed before the outage is too old to renew it. With the blocks, that can take a little over 10 s at any size.

**What is left to try.** Neither was built.

- Save each provider's root with the checkpoint, and rebuild a tree when it first changes. Under skewed traffic the large trees all change in every epoch, so this would save little.
- Save the trees' inner hashes. That needs a new format, and checkpoints that wait for the sealer. Rebuilding is also what checks the restored leaves against the posted root.

**The tests.** `a_restart_need_not_hash_the_pairs_that_have_not_changed` is expected to fail. The simulation bounds the wait for a lease at 20 s, in small hubs.
