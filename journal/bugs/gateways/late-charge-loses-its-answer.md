# After a gateway's pause, a named call ran twice and was charged twice

State: fixed
Found by: an independent test of named calls under faults
Cost: Such an answer's end waits for two more commits, for at most a second.

Another instance had closed the call. The paused one then finished the answer and charged it by a late checkpoint, but the store discards the answer of a closed call. A retry was told that the answer was gone, so its wallet made the call again.

The late charge now comes first. An interrupted call that is charged its whole cost then counts as finished, and its answer is stored.

The test is `test_an_answer_that_is_charged_after_a_pause_is_kept_for_its_retry`.
