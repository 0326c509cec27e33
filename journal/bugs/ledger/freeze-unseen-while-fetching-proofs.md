# While no validator answered, the watcher began to present 22 s after a freeze

State: fixed
Found by: a test that failed on a starved machine
Cost: While it fetches proofs ahead of a freeze, the watcher looks the hub up each second.

With a window of 24 s, a receipt was once reserved too late, and was never paid. The default window is three days.

The task that follows a hub waited 15 s for a validator, and looked nothing up meanwhile. The watcher then took the hub's root for late, and waited another 15 s for the proofs. Six runs that passed all showed both waits, which ended 22 s after the watcher's start.

The wait for those proofs now ends as soon as the ledger shows the freeze.

Test: `receipts_are_paid_though_no_validator_answers_after_somebody_elses_freeze`. It is unchanged, and without the fix it fails only now and then.
