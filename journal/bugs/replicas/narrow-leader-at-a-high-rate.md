# A leader whose link falls to 50 or 100 Mbit/s keeps the lead, although the load needs more

State: fixed
Found by: the check of the promises
Cost: The messages between replicas change.

No answer is wrong, but vouchers go unserved for as long as the fault lasts. Stopping that replica ends it.

**How it shows.** With 100 Mbit/s at 70,000 vouchers a second, or 50 at 40,000, the lead never moved, and 195,000 to 512,000 vouchers were not served. The same limit on a follower cost nothing, and a leader with a few Mbit/s handed over within 6 s.

**The cause.** [The duty `send`](leader-behind-a-narrow-link.md) fails only if the oldest uncommitted entry has waited for 1.5 s. But at most three entries of about 2 MiB are uncommitted, and such a link carries them in less. The backlog waits before the log, where that duty does not look.

It also happens if only the way into the leader is narrow: 12 Mbit/s at 40,000 a second left 163,000 and 416,000 unserved. By the code, the followers' forwarded commands then wait, and no duty measures that. The test does not cover this form.

**The fix.** The duty now [asks how long commands wait](../../decisions/leader-by-latency.md), which covers both forms. Both were run on real processes.

**The test.** `a_leader_whose_entries_are_prompt_but_too_few_for_the_load_hands_over`.
