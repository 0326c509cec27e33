# A gateway that ends just before it resends an answer leaves the charge

State: open
Symptom: If a retry comes while its first request is still to send the answer, that request fails, and the retry's gateway dies or loses its store for 25 s just before it answers, **the call stays charged.** Another retry within ten minutes gets the answer.
Found by: reading [the fix for two failed requests](retry-confirms-an-unsent-answer.md). It has not been seen in a run.

**Cause.** A call's row names one sender. So a second must confirm the charge just before it sends.

**Not tried.** A row could name all its senders, and be in doubt once all have failed. That changes the stored format.

Test, expected to fail: `an_answer_whose_two_senders_both_ended_is_not_charged`.
