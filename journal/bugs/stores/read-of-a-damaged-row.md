# After one flipped bit, a read returned a signed receipt for a false total

State: fixed
Found by: a tester of the repairs to replication
Cost: Each pair and each account takes 8 more bytes of memory, which is 400 MB for 50 million pairs; an accepted voucher computes four short checksums, and the effect on speed was not measured; a replica that finds a damaged row exits.

**How it showed.** One bit of a pair's total was flipped in the leader's memory. A `Pair` query then returned a receipt with the hub's signature for a total above the deposit, which is a fraud proof. The replica stayed ready.

**The cause.** [A read waits for a majority's digest](../replicas/k20-wrong-answers-before-the-audit.md), but the digest covers only the results of commands, and not what the read saw.

**The fix.** A pair's row holds a checksum of its total, previous total, epoch, attempt and signature, and an account's row holds one of its balance (`escrow::checksum`).
It is verified before a query reads the row, before a command changes it, and before a checkpoint saves it, so that damage never gets a new checksum. `Pair` also checks that the row is the one that was asked for.
A mismatch stops the process, and a restart rebuilds the row from the disk. No format or protocol changes.

**What was not chosen.** Reads through the log would let anybody with an account fill the log. The payer's signature covers neither the balance nor the epoch, and too early an epoch is a fraud proof as well.

[Other state got its checks later](../replicas/reads-of-state-without-a-checksum.md).

**The tests.** `a_damaged_pair_is_never_read_changed_or_saved`, `a_damaged_balance_is_never_read_changed_or_saved` and `a_damaged_index_never_yields_the_statement_of_another_pair`.
