# One flipped bit was saved in a checkpoint and passed on, and two replicas of three then could not start

State: fixed
Found by: a tester of replication
Cost: The checksums that an accepted voucher computes are about twice as long, and each page of the history is read once more when it is saved; the effect on speed was not measured.

**How it showed.** One bit of a pair's provider was flipped at the leader. A follower with a new disk was sent the leader's next checkpoint, and exited at every start because its root was not the majority's. After a restart the leader did the same.

**The cause.** [The checksums of rows](../stores/read-of-a-damaged-row.md) covered what a query reads, and a checkpoint saves more than that.

**The fix.** Every saved field of a pair, an account and a provider is under a checksum, and so are the head, each page of the history and the voids. Each is verified before it is saved. The ledger [compares its two copies](reads-of-state-without-a-checksum.md) chunk by chunk.

**The tests.** `no_damaged_field_of_a_row_is_saved`, `a_damaged_statement_is_never_saved` and `a_damaged_void_is_never_saved`.
