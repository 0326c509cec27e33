# A command that was paused while it shared a gateway's store made that gateway exit

State: fixed
Found by: a tester of the clients
Cost: A gateway still takes no payment while a process that writes to its store is paused inside a commit.

`claim --watch` on a gateway's store was paused inside a commit. After 60 s the gateway exited: "database is locked".

The store took SQLite's lock timeout for a failure. `statement` and `sales` could do the same, since they ran the keeper's background work too.

The store now waits for the lock, and reports the delay to the health check. `statement`, `sales` and `claim` run no background work, and so write nothing.

Test: `a_process_that_is_paused_inside_a_commit_only_delays_the_store`.
