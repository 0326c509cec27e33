# A paused gateway finishes answers that nobody pays for

State: open
Symptom: A gateway that is paused beyond its lease finishes the answers that it had begun. They **go unpaid** if their payer has meanwhile spent that credit or retried the call.
Found by: a search of the project's own records

Another instance closes the call, and its funds become credit. The first one charges it late, as far as that credit reaches. The loss is at most one price for each answer that had begun.

We tried keeping the end back when the store says that the call is closed. The payer still got 983,045 of 1,048,581 bytes, so that spoiled its answer and saved almost nothing.

A fix must stop the answer when the instance wakes, before it has heard from its store. An instance that is only cut off cannot know whether its calls were closed, and [finishes its answers on purpose](../../decisions/undelivered-answers.md).

Test, expected to fail: `test_a_gateway_that_was_paused_gives_no_more_of_an_answer_away`.
