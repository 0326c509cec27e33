# With no fault, a very large provider at a new hub waits over 10 s at its default cap

State: open
Symptom: A provider that begins at a hub with takings of several hundred a second can wait over 10 s at its default cap. Give it a `cap` of its own.
Found by: the benchmark, in a check of what [an earlier fix](large-provider-waits-at-its-first-cap.md) had left

`new-hub.toml` at scale 8 takes 1,200.00 a second. In one run of a debug build on a busy machine, its longest wait was 24 s. Every voucher was served and paid.

The default cap begins at 1,000.00, and only roots raise it, of which each needs a block. That run claimed four roots within 8 s, and then waited for about an epoch. Why the hub stopped sealing early was not traced.

**No fix was tried.** A higher first cap would let a stolen hot key take more.

Test: `a_provider_that_takes_its_first_cap_each_second_waits_under_10_s`.
