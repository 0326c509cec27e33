# A program that restarted could not fetch the answer that it had paid for

State: fixed
Found by: a review of the documents' limits
Cost: None. The program must name its call.

An SDK's wallet chose each call's id at random and kept nothing, so the same request after a restart was charged again.

Only the program knows that a request is a retry, and HTTP's way to say so is `Idempotency-Key`. The wallet now derives the call's id from that key and the request, and its `seq` from the clock.
An id begins with its time, so the key must be a UUID of version 7. Any other key would need a file, which a new container lacks, or probes for several times, which a middleware would take for calls.

Tests: `test_a_restarted_program_that_names_its_call_is_not_charged_again` and `test_a_name_keeps_its_id_until_that_has_failed`.
