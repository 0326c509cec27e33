# While each sync at a gateway took over a second, its answers could take longer than 10 s

State: fixed
Found by: the check of the promises, with the fault `slow_store`
Cost: Ten more descriptors, two more threads, and up to eight more once a sync has been slow

With syncs of 1.1 s and two requests a second, each request took 11.0 to 13.1 s.

**The cause.** A request waits for the store three times: for its attempt, its receipt and its charge. Each time the store syncs its log and then its mark, which must never be ahead of the log. That makes six syncs in a row. Under load each wait also began just after other callers' syncs had, and first sat those out, which made ten to twelve.

**Tried first.** Letting changes gather for 50 ms after a slow sync gave 6.7 to 9.0 s, but only if the hub and the API answered within those 50 ms.

**The fix.** While rounds of syncs are slow, up to six overlap, each on descriptors of its own. A call then felt a sync about seven times, if the disk can do several at once, so syncs of 1.5 s still passed the 10 s.

**Syncs of 1.5 s.** The first wait confirms nothing to a payer: it only lets a voucher leave. So after a slow sync it ends with the log's, which is all that a power cut needs. That gave 8.2 s. If the power fails during the next sync, and that very record is also damaged, the loss of the attempt now goes unreported.
The first calls still took 10.7 s, since rounds overlapped only once a slow one had ended. Now a spare lane starts as soon as a round has lasted half a second.

Tests: `test_a_gateway_whose_syncs_are_slow_answers_within_10_s`, and `test_a_call_feels_a_slow_disk_at_most_twelve_times_over_and_is_charged_once` for the bound.
