# A lost reply's receipt is never given once a later voucher is paid

State: open
Symptom: If a reply is lost and a later voucher is paid before the retry, the payer gets its answer but never that payment's receipt. No money is lost.
Found by: a search of the project's own records

A hub gives an older receipt only for its exact attempt id, which no call's row keeps. So [the earlier fix](bug-new-lost-reply-loses-its-receipt.md) covers only a pair's newest voucher.

The likeliest fix is to keep the attempt's id in the row, which changes the store's format. It has not been tried.

Test, expected to fail: `test_a_retry_gets_the_receipt_that_its_lost_reply_held`.
