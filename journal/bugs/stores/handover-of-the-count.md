# Five wrong answers followed a handover of the count to another store

State: fixed
Found by: a tester of the operator's procedures
Cost: A member sends its whole tally again after each break in its connection to the holder. A member that was started from a store's backup is refused while that store holds the count.

1. A holder's backup joined as a member under the holder's name, and the holder later took the count back. It took its own polls for an old copy's, so its lost answers were never decided. A holder now refuses a member that has its name.
2. A running member did not send its tally to a new holder, since it had sent it to the old one. `statement` then said that a hub which had paid everything might owe 250. A member now sends it again after its connection has failed.
3. `adopt-store` gave a holder's backup a new name. As a member it was then [counted twice](members-backup-counted-twice.md), and a lost answer got no credit. The command now refuses such a backup unopened. While the ledger names a store, so does a gateway that would hold the count, and `exit` uses a private copy.
4. A former holder that had sold nothing itself could not be adopted, and so could not move and join. Its name is now checked only after the adoption.
5. A former holder joined from an old backup, and then from a newer one. The difference counted as taken in the new count, so a sound root was called short. A backup from before the count now adds that difference to what its member had taken before it joined.

Tests: the scenarios for these five in `tests/scenarios/test_handover.py`.
