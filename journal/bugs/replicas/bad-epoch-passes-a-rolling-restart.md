# An `epoch_ms` that is too long passes a rolling restart, and then stops the hub

State: fixed
Found by: an independent test of the core
Cost: none

**How it showed.** Followers that were restarted with an `epoch_ms` above half the lease were ready. Once the leader was restarted, each new leader exited.

**The cause.** Only a leader checked the value.

**The fix.** Every replica checks it against the lease in its log, and so does `fleet write`. `key_file` is still compared with the ledger only by a leader, but no client accepts a follower that has the wrong key.

**The test.** `test_an_epoch_that_outlasts_half_the_lease_is_refused_by_a_follower_and_in_a_fleet_file`.
