# A named call that once failed can be paid twice

State: open
Symptom: If an SDK's call with an `Idempotency-Key` failed and later succeeded, a new run over ten minutes after the failure **pays again,** although the provider still has the answer.
Found by: an independent test of [a fix](bug-new-named-call-is-made-twice.md)

A wallet finds the id that succeeded by passing over the stored failures before it. Once the store has forgotten the first of those, its id looks unused and expired, and the wallet goes on to a later span.

To try each span's later ids as well has no end, since there may have been any number of failures. The cure is for the store to let a failed call run again under the same id. That was not built.

Test, expected to fail: `test_a_success_is_found_although_the_failure_before_it_is_forgotten`.
