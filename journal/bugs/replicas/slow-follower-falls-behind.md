# A follower that runs falls so far behind that the leader's death stops the hub

State: fixed
Found by: a run of one hub at a million vouchers a second
Cost: while a follower is too slow, its leader writes a checkpoint every few seconds, which about doubles what it writes at worst.

**How it showed.** A follower was 20 s behind when the leader died, and 113,645 vouchers went unserved. No alert would have fired for five minutes.

**The cause.** A follower can [skip the log by taking layers](../../decisions/catching-up.md), which were seven times as quick in a trial. But each rule for that counted bytes: a checkpoint every 170 MiB, 32 MiB for a transfer, and 64 to 256 MiB of log kept. Those are seconds for a sound machine, and minutes for the one that needs them.

**The fix.** A follower that is behind reports its speed. Its leader makes a checkpoint, and sends it, whenever that saves this follower 2 s. It stops sending the log if that is what the follower is slow to take.
`hub_spare_replicas` and the alert `HubHasNoSpareReplica` say when the next failure would be felt.

**Weighed and not built.** To admit commands only as fast as the follower applies them. Under a load that does not yield, that only moves the same backlog to the clients, so one slow replica breaks the 10 s with no death at all. A limit on such waiting gives the bound up again.

**What is left.** A follower that is too slow even for the layers, or has just returned, is [still waited for](x2-leader-dies-while-a-follower-is-behind.md).

**The tests.** `a_failover_does_not_wait_long_for_a_follower_that_was_too_slow_for_the_load` and `a_follower_that_is_behind_is_not_counted_as_spare`. Their machine's layers are far smaller beside its log than a hub's. The first run was on separate machines, and has not been repeated.
