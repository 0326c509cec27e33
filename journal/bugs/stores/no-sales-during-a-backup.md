# After an outage, an instance sold nothing until a backup had ended

State: fixed
Found by: an independent test with everyday tools
Cost: The database's user must keep the right to create a table in its schema.

A gateway's link to PostgreSQL was cut for 3 s while `pg_dump` ran. It stayed unready until the dump ended, and blamed a standby.

An outage ends once the disk has room for 4 MB. That check locked and truncated a table, and so waited for the lock that a dump holds on every table.
It now makes and drops a table of its own in one transaction, which no other session sees. A temporary table was passed over, since it may be on another disk. The statement is in the program, so existing databases need no change.

Test: `test_selling_resumes_after_an_outage_while_a_dump_holds_its_locks`.
