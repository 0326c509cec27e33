# A shortage of threads stopped or aborted validators and mirrors

State: fixed
Found by: a search for the mistake that had aborted hubs
Cost: A validator has one more thread. It tries a bucket's addresses in the name server's order, and no longer in a random one.

- When a hub was added, a validator waited for its thread on the one that reads the ledger. So no other hub got a root meanwhile. Now a thread of its own does that waiting. After ten minutes the process still ends.
- The libraries look names up on Tokio's pool, which panics if it has no thread and can start none. That ended a validator whose store is in S3, and a mirror whose node is at `localhost`. The first now uses the lookup that all other connections use, and the second needs none.

Relays start no thread once they run. They, validators and mirrors outlasted a shortage of descriptors with no change. A real mirror on a local node aborted without threads before the fix, and carried eight transfers after it.

Tests: `test_relays_and_validators_outlast_a_shortage_while_a_hub_is_added_and_another_restarts`, `looking_a_bucket_up_needs_no_thread_whose_lack_is_a_panic` and `a_node_at_localhost_is_reached_without_a_new_thread`.
