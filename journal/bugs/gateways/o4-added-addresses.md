# A running provider never learnt of added addresses, so one death stopped it for good

State: fixed
Found by: a trial of the operator's procedures
Cost: Each route has room for seven replicas, whatever its hub has.

**How it showed.** A gateway started while its hub had one address on the ledger. All three were then listed, and the first replica was killed. The gateway served nothing more.

**The cause.** A route kept the number of replicas that it began with, and dropped further addresses. A link keeps its route for life.

**The fix.** A route has room for as many addresses as the ledger allows, and follows their number. A link that is stuck at its only endpoint also looks its hub up again.

**The test.** `test_a_running_gateway_learns_of_addresses_that_were_added` in `tests/scenarios/test_gateway.py`.
