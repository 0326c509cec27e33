# A store's first `accept` of a pair never ended if its hub came back after 30 s

State: fixed
Found by: the check of the promises, on a fresh seed
Cost: None.

A whole hub was paused for 32 s just as a store made its first `accept` there. The command had not ended 90 s later, although the hub had served for a minute.

A count that follows another first asks the hub for the pair's total. After 30 s with no answer it built its error with `Provider::outage`. But that is a future to race against a wait: it resolves only once a hub is down. A hub that answered it, or that served only others, kept it waiting for ever.
A watcher that opens a new store before the first payment makes that payment's count a later one, which is why only some runs took this path.

**The fix.** The deadline gives the same error as any unanswered voucher, so the outcome is unknown and the command can be run again. The other four callers of `outage` race it.

**Wrong guesses.** The record of the failed run was lost. A recovery that never decides was ruled out, since a hub always repeats a pair's newest receipt. A deadlock among processes that name one store did not show in 48 tries.

Test: `test_a_new_stores_first_accept_ends_although_its_hub_serves_only_others`.
