# One replica with another genesis or hub number made up to half of all calls fail

State: fixed
Found by: a tester of the replicas
Cost: A client with a wrong network file hears so only after most replicas have said it. If most are down, it waits out its patience first.

**How it showed.** One replica of three was replaced by a machine with the wrong genesis, or the wrong hub number. The other two served, but 6 and 11 of 20 `meterline pay` failed, and blamed the network file.

**The cause.** Its peers do not speak to such a replica, so it stays up, and answers `WrongLedger` or `WrongHub`. Clients took one replica's word for that as final.

**The fix.** `WrongLedger`, `WrongHub` and `Version` end a call only once a majority of the replicas have said so since the last answer.

**The tests.** `a_minority_of_replicas_of_another_hub_fails_no_question` and `a_minority_of_replicas_of_another_ledger_fails_no_call`.
