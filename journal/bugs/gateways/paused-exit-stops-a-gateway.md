# A paused `exit` could stop a gateway's payments

State: fixed
Found by: a search of the project's own records
Cost: beside a gateway, an `exit` that is run again fetches its proofs again

SQLite has one writer at a time, and nobody can take the lock from a process that is paused with it. `exit` can run for a day. Meanwhile it recounted the hubs, compacted the log and saved its proofs, and the gateway does all of that too.

Now it follows no hub, and keeps its proofs in memory while another process sells from the file. `accept` must write, so it belongs on PostgreSQL if it can be paused beside a gateway.

Test: `test_an_exit_beside_a_gateway_never_takes_the_stores_write_lock`.
