# A paused gateway finishes answers that nobody pays for

State: fixed
Symptom: A gateway that is paused beyond its lease finishes the answers that it had begun. They **go unpaid** if their payer has meanwhile spent that credit or retried the call.
Found by: a search of the project's own records
Cost: A read of the store for each answer under way after a pause of 4 s. An answer whose call was closed is cut if it cannot be stored, or does not end within 10 s.

Another instance closes the call, and its funds become credit. The first one charges it late, as far as that credit reaches. The loss is at most one price for each answer that had begun.

We tried keeping the end back when the store says that the call is closed. The payer still got 983,045 of 1,048,581 bytes, so that spoiled its answer and saved almost nothing.

A fix must stop the answer when the instance wakes, before it has heard from its store. An instance that is only cut off cannot know whether its calls were closed, and [finishes its answers on purpose](../../decisions/undelivered-answers.md).

**The fix.** A paused instance, unlike one that is cut off, can tell by its own clock. `Pauses` counts gaps of 4 s, and whoever is about to send compares that count first. After a gap it asks the store. If the call still runs, the answer goes on. If it was closed and its payer's credit still covers it, the rest is held until it is whole, charged, and then sent. Otherwise it is cut, and costs nothing. A stream releases nothing until a new checkpoint has shown that its call runs.

To charge the price at once and go on would be simpler, but a late charge cannot be lowered, so the payer would pay in full if the API then failed. What left before the pause is under [bound A](unpaid-work.md). So is the rest of the price if the payer spends part of that credit while the answer is held: it is then charged what it has, and gets the answer.

The tests are `test_a_gateway_that_was_paused_gives_no_more_of_an_answer_away`, `test_a_stream_whose_call_was_closed_in_a_pause_releases_nothing_after_it` and `test_an_answer_goes_on_after_a_pause_in_which_nobody_closed_its_call`.
