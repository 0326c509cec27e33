# A replica of the ledger that was behind rejected a sound transaction

State: fixed
Found by: the search of the project's records, as an eased test
Cost: A transaction that cannot pay its fee, or that expires too far ahead, is rejected one round trip to the leader later, and its connection waits meanwhile.

**How it showed.** A sender was funded, and saw the block at one replica. A follower that had not applied that block then rejected its transaction with `CannotPayFee` or `TooEarly`, so a command failed for a false reason. The independent check had been eased to allow that.

**The cause.** A replica screened a transaction against its own state.

**The fix.** Before screening ends in either rejection, the replica passes the barrier that a new connection passes, and screens again. If the barrier fails, the connection ends with `Elsewhere`. Nothing reaches the log.

A tester of the fixes found a second place, where a transaction lacks its fee only behind its sender's others. That rejection now passes the barrier too. If a block has come since the transaction was screened, the connection ends with `Elsewhere`, and the client sends it again.

**The test.** `a_ledger_replica_that_is_behind_does_not_reject_a_sender_that_has_been_funded` has four turns of each case, since the replica may catch up before it reads. Its first form had one turn, and passed 3 of 15 runs without the fix. The independent check has its old rule again.
