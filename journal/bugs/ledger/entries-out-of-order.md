# A checkpoint whose entries were out of order loaded as a state that it could not save

State: fixed
Found by: the fuzzer of decoders, once a new action had changed its dice
Cost: None.

A sender's newest block is not saved, since the entries show it. Loading took the last entry that it read for the newest. So rows that were out of order gave another state than the same rows once saved again. No node writes such a checkpoint, and its checksum would show damage.

Loading now takes the highest block, and refuses two senders' entries in one place. The test is `ledger::checkpoints` in `crates/testing/fuzz`.
