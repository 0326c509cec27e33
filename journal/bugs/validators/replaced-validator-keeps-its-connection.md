# A replaced validator kept its open connections to the ledger's admitted port

State: fixed
Found by: an independent test of replaced keys
Cost: Each admitted connection looks through the hubs once a block. An honest validator that was replaced, and misses the second in which it can read the further root, keeps its leaves until its operator deletes them.

A replaced key kept up to 16 connections at each replica, until that replica restarted. It could sign no root.

**The cause.** The port checked a key only when it connected.

**A wrong guess.** An honest validator that is replaced must go on reading, since it keeps its leaves until it has seen its successors certify a root. We took that to mean that the ledger, and so the Solana program, had to remember whom it replaced. But only the connection has to: a restart ends it anyway.

**The fix.** Each connection checks its key at every block. Once no hub names it, and each that did has posted a further root or paid out, the node waits half a block and says `NotAdmitted`. Closing at once would hide from the validator the very root that releases it.

**The test.** `a_replaced_validators_open_connection_to_the_ledger_ends`.
