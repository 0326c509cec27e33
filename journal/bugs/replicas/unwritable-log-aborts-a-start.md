# A log that could not be written aborted each start of a gateway

State: fixed
Found by: an independent record of clients' requests
Cost: none.

With `>> LOG 2>&1` on a full disk, a gateway, a facilitator or a proxy ended as it said where it listened. A command ended in the same way at its first note of progress.

**Cause.** Rust's printing macros panic when a write fails.

**The fix.** That line and all notes ignore a failed write.

Test: `test_a_gateway_and_a_command_work_although_their_log_cannot_be_written`.
