# A compressed answer that broke off was charged, and not fetched again

State: fixed
Found by: an independent check of the promises
Cost: The SDKs hash all of an answer, and not only its first 16 MiB.

An API compressed 40 MiB into under 1 MiB, which the gateway stored. The connection was reset after 28 MiB, and both SDKs raised an error. The price stayed charged, since the answer was kept for a retry.

**Cause.** They compared the decoded bytes with the gateway's limit, which counts the stored ones.

**Fix.** They always ask again, and the gateway says whether it has a copy. The proxy decodes nothing, so its count was right.

Tests: `test_an_answer_is_asked_for_again_beyond_the_kept_size_since_it_may_have_been_compressed`, and its like in `fetch.test.ts`.
