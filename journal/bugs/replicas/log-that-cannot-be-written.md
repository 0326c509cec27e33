# A log line that could not be written aborted a node, and one that blocked hung it

State: fixed
Found by: a tester of the core
Cost: One more thread in each process. A process that is killed can lose its last lines of the log.

A follower whose log reader had died, or had stalled, said that it was ready. At the next election it aborted or blocked on its first line, and the hub gave no receipt for as long as it was watched. A log on a full disk aborted a node at every start.

Each line was written to standard error on the thread that logged it, which can be the Raft thread. The logging library reports a failed write on that same descriptor, which panics.

Lines now go into a bounded queue, and one thread writes them and ignores failures (`cli::log`). A process that is ending waits up to 2 s for that thread.

`test_a_node_serves_although_its_log_cannot_be_written` in `tests/scenarios/test_nodes.py` shows both forms.
