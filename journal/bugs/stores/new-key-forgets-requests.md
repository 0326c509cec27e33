# A new hot key changed the verdicts of `accept --request`

State: fixed
Found by: an independent test of a provider's tools
Cost: One more sync for each run with `--request`.

After `replace-key`, a repeat of a paid request was refused, and a repeat of a refused one was paid.

**Cause.** A request's attempt was a hash under the hot key, and the store knew the request only by that.

**Fix.** The first run saves its attempt under an unkeyed hash of the request, and later runs use it. The attempt is still made in the same way, so a request of the earlier release is found under the same key. A secret in the store would have lost those.

**Test.** `test_a_request_keeps_its_verdict_under_a_new_hot_key`.

A second test showed that a request which only 0.2.0 has run is still forgotten under a new key. That store holds nothing but a hash under the old key, so the upgrade has a step for it.
A run that cannot open its store names the attempt of the present key. After a change of key, repeat it with `--request`, and not with that `--attempt`.
