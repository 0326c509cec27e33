# A lost reply's receipt is never given once a later voucher is paid

State: fixed
Symptom: If a reply is lost and a later voucher is paid before the retry, a retry at another instance or after a restart gets its answer, but never that payment's receipt. No money is lost.
Found by: a search of the project's own records
Cost: A call's row has 23 more bytes, and an open attempt 17. A later order that pays nothing reads the store once more.

A hub gives an older receipt only for its exact attempt id, which no call's row keeps. So [the earlier fix](lost-reply-loses-its-receipt.md) covers only a pair's newest voucher.

**Built.** Each process remembers the ids of its paid attempts, in 65,536 slots that later payments overwrite. So a retry that soon reaches the same process gets its receipt.

| For any other process | Why not |
|---|---|
| Derive the id from the order | Two copies of a request would share an attempt. One that gives up closes it, and if the other's instance then dies, its payment is credited nowhere. |
| Keep the id in the call's row | An instance of 0.2.0 on the same database would take the longer row for damage. |
| Have the hub find a receipt by its total | It would need a second index over all of its retry horizon, on every voucher's way. |

**How it ended.** No earlier release shares a database now, so the call's row keeps the attempt. An attempt names its call. If another command finds it paid, it waits in the pair's row for that call's next order, among at most 64 and for ten minutes. The table in each process, and the call's two bytes in the id, are deleted.

Tests: `test_a_retry_gets_the_receipt_that_its_lost_reply_held` and `a_call_knows_its_attempt_whichever_command_found_it_paid`.
