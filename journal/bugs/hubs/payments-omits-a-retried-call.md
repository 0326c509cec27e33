# `payments` left out a call that cost nothing until its retry

State: fixed
Found by: a lead of an independent check of the promises, in which the listed calls came to 120,000 less than their key's sum
Cost: `payments` holds up to a million free calls in memory while it reads.

A retry with the same `Idempotency-Key` takes over its call's number. The reader of the proxy's folder had dropped that call as free, and so ignored all later entries for it. The sums and the budgets were right.

**Fix.** It remembers free calls too, and lists one once it has cost something. Whether the lead's own run had this cause was not confirmed.

Test: `test_a_call_that_was_free_until_its_retry_is_listed`.
