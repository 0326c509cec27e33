# A process hangs while it makes a removed record again, if the machine has many abandoned ones

State: fixed
Found by: a run of the check, in which a scenario failed once
Cost: none

**How it showed.** `test_a_replica_whose_records_are_removed_still_restarts_with_one_peer_down` saw only one of two removed records made again within 10 s.

**The cause.** A deadlock. A record is made again under its own lock, and opening a file makes room by removing abandoned ones beyond the first 1,024. Each removal told all of the process's open records, and so took that same lock.
It needed a directory that was full of the records of deleted folders, one more of which had turned ten minutes old since any process last opened a record. A machine that has run the check a few times has that. The next write to the record then hung too.

**A wrong guess.** The line is logged only after two syncs, so a stalled disk was suspected. Logging earlier would not have helped, as the hang comes before them.

**The fix.** Making room only unlinks files, and takes no record's lock.

**The test.** `a_removed_record_is_made_again_although_that_must_make_room` hangs without the fix. The failed run left no stack, so that this was its cause is inferred from the symptom.
