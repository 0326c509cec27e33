# A gateway that waited for the ledger at its start held the calls that a load balancer gave it

State: fixed
Found by: the check of the promises
Cost: A client with no retries that calls a lone gateway during its start is now refused, where it waited.

On seed 33514, one of three instances was killed, and started again while the whole ledger was paused. Seven orders then waited for up to 10.5 s, and all ended in the same hundredth of a second, just after the ledger's return. The other two instances were selling all the while.

A gateway or facilitator listened first, so that a wrong address would fail at once, and only then opened its store, which needs the ledger. The kernel accepted nginx's connections meanwhile, so nginx had no reason to try another instance. The wait would have lasted as long as the ledger's absence.

Both now bind first, and listen only once they can serve. We did not answer 503 in the meantime, since nginx passes over a refused connection by default, and not over a 503.

`test_a_service_that_waits_to_start_holds_no_call_of_a_load_balancer` covers both.
