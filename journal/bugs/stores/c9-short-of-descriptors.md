# A gateway that was short of descriptors for a moment exited

State: fixed
Found by: the review of the provider's side
Cost: A store holds three more descriptors, and the long reads of one process take turns.

With a limit of 1,024 files and 1,100 idle connections, a gateway ended with "no payment is safe any more: Too many open files". Its watcher ended with it.

Each long read and each compaction opened the store's files anew, and any error there ends the store.

The store now opens its reader once, when it starts (`crates/keeper/src/store/reader.rs`).

Test: `a_running_store_opens_no_file_to_read_or_to_compact`.
