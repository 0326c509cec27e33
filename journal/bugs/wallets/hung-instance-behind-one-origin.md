# While a load balancer keeps sending a wallet's calls to a hung instance, its calls at the healthy one take up to 30 s

State: fixed
Found by: a tester of the fixes
Cost: Several instances need PostgreSQL, and none sells while it is down.

Two instances share one origin, and one is paused. With two model calls a second to each, most calls at the healthy one took over 10 s, and a few were refused at their first payment, with no charge. It lasts until the load balancer stops using the hung instance, so give it a health check.

A wallet signs each step behind its open ones. It avoids those that go to [a failing origin](../gateways/hung-calls-block-a-sibling.md), but cannot tell instances apart behind one origin. So each newly hung voucher leaves a new gap, and the payments behind it wait 3 s to be refused as early.

**Tried.** Such calls were also [charged with no answer](due-fails-among-other-calls.md), and that is fixed. It did not shorten the waits. An answer is kept for 60 s, so a due payment that is held up for longer would still be lost with its first payment. The slowest call that we saw took 31 s.

**Not tried.** After an early refusal, a wallet could for a while sign behind only those open steps that are younger than a usual round trip. Or it could sign the missing totals again without waiting for the refusal. Both make sound parallel calls collide more often, and neither was built.

**The fix.** Vouchers now raise a balance in any order, so a hung one leaves no gap to wait behind. The instances share [one store](../../decisions/shared-store.md), on which a paused one holds no lock.

Test: `tests/scenarios/test_hung_instance.py`, with the same calls and limit.
