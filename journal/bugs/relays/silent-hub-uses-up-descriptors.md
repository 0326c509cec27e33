# A silent hub used up the descriptors of a process with many links

State: fixed
Found by: the benchmark, in a power cut on a whole hub
Cost: In a process that has spent its budget, a link gives up a handshake after a second, and so loses its place at a hub that is slow to shake hands.

**How it showed.** A generator with 8,000 senders ran out of its 20,000 descriptors while all replicas were silent.

**The cause.** A link keeps an overdue handshake going while it tries the next replica, so it had up to six. The only limit belonged to a route, and independent clients share none.

**The fix.** A link always has one socket. Further overdue handshakes draw on a quarter of the process's limit on descriptors, and without one to spare a link drops its earlier tries.
Visits by links that have a connection draw on another eighth. One budget for both was rejected, since a dead hub's links would keep all others from leaving a stuck replica.

**The test.** `a_silent_hub_leaves_its_clients_descriptors_and_is_found_when_it_returns`.
