# A replica of the ledger that was behind rejected a sound transaction

State: fixed
Found by: the search of the project's records, as an eased test
Cost: A transaction that cannot pay its fee, or that expires too far ahead, is rejected one round trip to the leader later, and its connection waits meanwhile.

**How it showed.** A sender was funded, and saw the block at one replica. A follower that had not applied that block then rejected its transaction with `CannotPayFee` or `TooEarly`, so a command failed for a false reason. The independent check had been eased to allow that.

**The cause.** A replica screened a transaction against its own state.

**The fix.** Before screening ends in either rejection, the replica passes the barrier that a new connection passes, and screens again. If the barrier fails, the connection ends with `Elsewhere`. Nothing reaches the log.

**The test.** `a_ledger_replica_that_is_behind_does_not_reject_a_sender_that_has_been_funded` failed in four runs of four without the fix. The independent check has its old rule again.
