# A voucher was refused, and a stale copy of it was charged later

State: fixed
Found by: fault workloads under load, the check of the promises and the simulation
Cost: Each voucher takes 9 more bytes on the wire and in the log, the protocol becomes version 4 and the folders format 9; the effect on speed at full rate was not measured.

**How it showed.** A follower was paused, or a relay was cut off, with vouchers in hand. Their senders went elsewhere, and were refused as over the limit, early, or of an unknown account.
The payers topped up, the stalled node woke, and its copies were accepted. More was paid than had been receipted.

**The cause.** A refusal left no record, so nothing could tell a stale copy from a new try. The documents called this a limit, and all three checkers excused a voucher that had been sent twice.

**The fix.** Each copy carries a stamp into the log: the hub's count of voids as its sender last heard it, and whether an earlier copy may still be on its way.
When the escrow refuses such a repeat for a reason that may pass, it records a void of that attempt under the next number, and never accepts a copy with a lower stamp.
A stamp is renewed only while its caller still waits, and never by a relay. The table of voids is bounded, in all and for each provider. A void that is dropped becomes a floor in its provider's row, which stops the same copies and a few live ones, which are sent again.
No clock enters the argument. We rejected an expiry on each copy, because a refusal after a failover would have to wait it out, and tombstones alone, because a stall has no bound.

The gateway's doubts, `Provider::has_strayed`, and the excuses in the simulation, the benchmark and the independent check are deleted.

**The tests.** `crates/escrow/tests/rules/voids.rs`, `a_copy_that_lands_after_its_payment_was_refused_is_not_charged` and its twin with a relay, `a_relay_does_not_renew_the_stamp_of_a_copy_that_it_sends_again`,
the workloads `faults/late-copies` and `faults/late-copies-relay`, and the simulation's check `refused and charged`. The planted bugs `voids-are-ignored` and `relay-renews-stamps` undo the fix.
