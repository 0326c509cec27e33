# Trying to break the newest features

A tester who wrote none of them read the changes, picked the likeliest breaks, and played those on real processes. The machine's load average was 60 to 180, so only money and answers were judged.

## Losses at the gateway

**A retry that was turned away for memory counted as delivered.** If the store then dropped the answer, its payer was charged 250 for nothing. Such a retry now changes nothing.
A payer that crowds out its own due answer in this way can disown the charge, but that pledges its credit, as when it crowds the answer out of the store.
The test needs 32 readers that never pause for 2 s, so it is skipped if the machine holds one up.

**A paid MCP call was credited for another request's failure.** The official servers send a response to whichever request of the session last used its `id`. A payer starts a free tool that will fail, and then a paid one with the same `id`.
The paid request gets the failure while its own tool runs on.

| Option | Verdict |
|---|---|
| Refuse an `id` that is in use | One instance cannot see another's requests, nor one whose client has hung up. |
| Charge every refusal and error | It ends `free_errors`, and the call still stores another's answer. |
| Derive the server's `id` from the payer's | Any instance could pass a cancellation on, but two paid calls would still collide. |
| **Send each paid call under a random `id` that contains the payer's** | Chosen. Any instance restores it, in a resumed stream too, which no test of real servers covers. A cancellation works only at the instance that runs the call. MCP lets one be ignored. |
