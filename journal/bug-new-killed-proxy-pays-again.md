# A call under way when the proxy is killed stays charged, and its retry is charged again

State: open
Symptom: A call under way when the paying proxy is killed may be charged. Its client's retry is a new call, and is charged again.
Found by: a review of the documents' limits

The proxy's log has each call's limit and route, but not its id. So after a restart it can neither fetch the stored answer nor list the call as unanswered.

A fix needs a new kind of entry, with the id and the client's `Idempotency-Key`, and so a new format for the folder. It has not been tried. To match a retry by its bytes alone would give an old answer to a client that meant a new call.

Test: `test_a_retry_after_a_kill_of_the_proxy_is_the_same_call`.
