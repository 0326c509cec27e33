# `accept` piped into `verify` exited with 0 for a replay that `accept` had refused

State: fixed
Found by: a trial of the other reviews' leads
Cost: None.

The refusal of a replay holds the first payment's receipt. `verify` took that field without looking at the outcome beside it, and the documented pipeline has
only the exit code of `verify`. A script would have served the replay.

`verify` now fails if its input has an outcome other than `paid`.

Tests: `receipts_and_proofs_are_verified_with_everything_stopped` in `e2e`, and the scenario `test_verify_fails_for_a_replay_that_accept_refused`.
