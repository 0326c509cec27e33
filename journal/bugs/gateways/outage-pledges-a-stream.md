# An outage of the database made a prepaid stream's credit unrefundable

State: fixed
Found by: an independent test of the gateway
Cost: A stream now waits out an outage of any length, unless its reader leaves.

The database was down for 4 s, and the reader left. Of 819,200 paid, the unused 803,200 were pledged and written off. A reader that stayed got `payment_timeout`, although it owed nothing.

A stream that waited for its store was treated as one with no funds, so the gateway took the pause for unpaid output. A database that refuses connections also used up the time to pay.

A stream now knows why its output waits. Only a payer that could have paid has its funds pledged, and one whose request for money overlapped an outage could not. The time to pay stands still in an outage.
To drop only the pledge would have charged a reader that left for all that the gateway had read ahead, so such a stream costs what was released.

The test is `test_an_outage_of_the_database_pledges_nothing_and_uses_up_no_time_to_pay`.
