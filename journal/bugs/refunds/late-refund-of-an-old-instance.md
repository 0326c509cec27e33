# A refund that 0.2.0 made over a day into a rolling upgrade could be repeated

State: fixed
Found by: a review of [a fix](earlier-refunds-are-not-counted.md)
Cost: Each instance on PostgreSQL that has a refund key reads the day's sales once an hour, and all signers' rows if those show a refund.

New instances entered the old ones' refunds in the ledger's count only for a day, and not at all if the database had been empty. After a restore, `refunds --release` freed a later one's credit again.

Now a database is never taken to be done. The store notes how far it has counted, and each instance looks hourly at the refunds in the books since then.

No earlier release can share a database any more, so this cannot happen, and its test is gone. `test_an_earlier_instance_and_this_one_never_share_a_database` holds that.
