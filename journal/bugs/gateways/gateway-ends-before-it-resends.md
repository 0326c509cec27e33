# A gateway that ends just before it resends an answer leaves the charge

State: fixed
Symptom: If a retry comes while its first request is still to send the answer, that request fails, and the retry's gateway dies or loses its store for 25 s just before it answers, **the call stays charged.** Another retry within ten minutes gets the answer.
Found by: reading [the fix for two failed requests](retry-confirms-an-unsent-answer.md). It has not been seen in a run.
Cost: A retry that overtakes its first request gets 409 until that has ended, or its instance's lease has.

**Cause.** A call's row names one sender. So a second must confirm the charge just before it sends.

**Not tried.** A row could name all its senders, and be in doubt once all have failed. That changes the stored format.

**How it ended.** An answer has one sender at a time, so the row's one name is enough. The second sender's verdict and its early confirmation are deleted.

Tests: `an_answer_whose_two_senders_both_ended_is_not_charged` and `test_a_retry_waits_for_the_request_that_is_sending_and_takes_over_at_its_death`.
