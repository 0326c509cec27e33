# The benchmark reported a broken failover in a run in which nothing failed

State: fixed
Found by: random fault workloads on the main job
Cost: None.

**How it showed.** A priced stream with `stop_and_wait`, `replayed` and a top-up had dozens of unserved vouchers, with no fault.

**The cause.** When a voucher was refused, the load forgot it as a model for replays, but kept the replays of it that were already waiting. One was rightly accepted after the top-up, so the payer's next good voucher was refused.

**The fix.** Those waiting replays are dropped too.

**The test.** `replays_that_outlast_a_top_up`.
