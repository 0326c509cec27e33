# Each start that could not listen left a log file, until the replica could not start at all

State: fixed
Found by: a tester of replication
Cost: None.

**How it showed.** With the peers' port taken, 1,100 starts left 1,104 files. Once the port was free, every start ran out of descriptors.

**The cause.** A start opened the log, which begins a new file, before it listened. A start keeps every log file open, and only a purge removes any.

**The fix.** A replica listens before it opens its log. A process that is killed again and again after it has started, and before it reaches a checkpoint, still adds one file each time.

**The test.** `a_start_that_cannot_listen_adds_no_file`.
