# An old copy of a holder's folder passed if only its members had sold since

State: fixed
Found by: a tester of the operator's procedures
Cost: Each grant, saved tally and round of recovery adds an empty record to the holder's log.

The cap was 1,000. A member sold 3,000 after the holder's folder was copied. The copy started on the same machine, and 4,000 was then sold with no root.

The witness holds the length of the log, and the count is kept outside the log. A holder now adds a record before it tells anyone of a change to the count, so the witness and the ledger's counter both move.

Test: the scenario `test_an_old_copy_of_a_holder_that_sold_nothing_itself_is_refused`.
