# A replica with bad memory can give a wrong answer to a read of state that has no checksum

State: open
Found by: the repair of reads of a damaged row

**How it shows.** It takes a fault in one replica's memory, or a wrong computation there.

- A flipped bit in an account's index of pairs makes `Pair` say that there is no such pair. The test shows this case, and the others were found by reading the code.
- A hub's rules, keys, status and the flag that says it is frozen are read as they are in memory.
- A replica of the ledger publishes its newest block, and answers queries from it, before a majority has compared that block. Its state in memory has no checksum either.

None of these reads makes a hub sign a false statement.

**The cause.** Replicas compare the results of commands. What a read sees is in no digest, and the ledger's queries do not wait for one.

**What was tried.** [Checksums of rows](bug-new-read-of-a-damaged-row.md) were built, and they cure the receipt that `Pair` returns and the answer to `Balance`. The test below still fails with them, since a lookup that finds no row has no checksum to verify.
Nothing was built for the other cases.

**What is left to try.** The ledger could hold each new block until `replica::confirm` has confirmed its entry. A client or a replica could ask a majority and compare their answers, which would cover every read and put nothing in the log.

**The test.** `a_damaged_index_never_hides_a_pair`.
