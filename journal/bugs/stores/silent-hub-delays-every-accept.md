# While one hub was silent, every `accept` at the others took 4 s

State: fixed
Found by: reading a record of the check of the promises
Cost: A replica is asked for marks whenever its relay takes over 250 ms. A silent hub still costs each start 2.25 s.

A process asks every hub for its store's marks before it takes a payment, since an old copy need not know its hubs. It waited 2 s for a relay, and only then 2 s for the replica behind it. That left too little of the 10 s for a failover of the payer's own hub.

**The fix.** The replica is asked while a slow relay is still awaited.

Test: `a_silent_relay_and_its_replica_are_waited_for_side_by_side`.
