# While each sync at a gateway takes over a second, its answers can take longer than 10 s

State: open
Symptom: While each sync of a gateway's disk takes over a second, its answers can take over 10 s.
Found by: the check of the promises, with the fault `slow_store`

With syncs of 1.1 s and two requests a second, each request took 11.0 to 13.1 s. No answer is wrong, and nothing is lost.

**The cause.** A request waits for the store three times: for its attempt, its receipt and its charge. Each time the store syncs its log and then its mark, which must never be ahead of the log. That makes six syncs in a row. Under load each wait also began just after other callers' syncs had, and first sat those out, which made ten to twelve.

**Tried.** After a slow sync the store now lets changes gather for 50 ms, so that the callers it has just answered can join the next. Those requests then took 6.7 to 9.0 s. That adds at most 50 ms to a wait that follows a sync of 250 ms or more, and its test is `a_caller_that_comes_straight_back_joins_the_next_slow_sync`. It is not enough if the hub or the API takes longer than 50 ms, or if a sync takes 1.3 s.

**Left to try.** Syncs that overlap would bring every request down to six, if the disk can do several at once. Each would need its own descriptor, since Linux reports a failed write only once on each, and they would have to be confirmed in order. To drop a wait or the mark would bring back lost payments or unnoticed damage.

The scenario `test_a_gateway_whose_syncs_are_slow_answers_within_10_s` shows it. `test_a_call_feels_a_slow_disk_at_most_twelve_times_over_and_is_charged_once` holds the bound, for a lone call.
