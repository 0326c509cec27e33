# A replica with bad memory could give a wrong answer to a read of state that had no checksum

State: fixed
Found by: the repair of reads of a damaged row
Cost: A replica of the ledger keeps its state twice, and applies every command and looks up every query twice; its leader's clients hear of a block about one round trip later; a hub takes 16 more bytes for each account and provider, and 8 more in its directory; a `Pair` query that finds nothing reads the account's whole index; the effect on speed was not measured.

**How it showed.** It took a fault in one replica's memory, or a wrong computation there.

- A flipped bit in an account's index of pairs made `Pair` say that there was no such pair.
- A hub's rules, keys, status and the flag that says it is frozen were read as they were in memory.
- A replica of the ledger published its newest block, and answered queries from it, before a majority had compared that block. Its state in memory had no checksum either.

**The cause.** Replicas compare the results of commands. What a read sees is in no digest, and the ledger's queries did not wait for one.

**The fix** has two rules. A state is shown only once a majority has computed it alike. And what is read from it is checked against a second record in the same replica, which stops if the two differ. A restart rebuilds the state from the disk.

- A machine can hand a *publication* to its replica, which holds it like an answer. The ledger publishes its blocks in this way. A verdict that intake takes from a newer block waits for that block too.
- The ledger is small, so its second record is a whole copy that shares no memory with the first (`ledger::copies`). That covers every table, and rows that are missing, with no change to the rules.
- A hub is too large for that, and has checksums: of its head, its rules, each key and each account's index. The copies of the head and the keys that other threads read carry theirs with them. The flag of a refused provider is a byte in which any flipped bit shows.

No format or protocol changes.

**What was not chosen.** Asking a majority for each read would put every stranger's query on the links between replicas. It also could not cover the status, which one replica gives by itself, and replicas would seldom agree about a busy pair.

**What no check covers.** A hub's checksums are of values, and not of the lengths and pointers of the tables that hold them, nor of the gauges in its status. A bit that flips in an answer after its check, on its way to the socket, is not noticed either. Only memory with error correction helps there.

**The tests.** `a_damaged_index_never_hides_a_pair`, `damaged_keys_are_never_read_or_saved`, `damaged_rules_are_never_read_changed_or_saved`, `a_damaged_head_is_never_changed_or_saved_and_refuses_nothing`, `a_damaged_copy_of_the_head_gives_no_status`,
`a_damaged_copy_of_a_signers_key_refuses_no_voucher`, `a_flipped_bit_refuses_no_provider`, `a_damaged_row_of_the_ledger_is_never_read_or_saved`, `no_client_hears_of_a_block_before_a_majority_has_the_same` and `a_replica_whose_results_differ_publishes_nothing_from_them`.
