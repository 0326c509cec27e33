# `exit` did not present a hidden receipt from a replaced store, and after the window said that it was paid

State: fixed
Found by: a tester of the fixes
Cost: After the window too, `exit`, `claim`, `statement` and `forget-store` fetch a proof for each pair with a covered receipt, until the watcher retires the hub. For that they and the watcher need a validator, even if the hub has paid out.

Both cases need [a receipt that a lost answer hid](../stores/lost-answer-hides-a-short-root.md).

1. The store had been replaced, and had no open receipt. `exit` refused it before it looked at the covered ones, so 250 was never paid. At a frozen hub it now refuses such a store at once only if the root leaves none of them out. Otherwise it presents them first.
2. Covered receipts were compared with their leaves only during the window. After it `exit` succeeded and said "0 is unpaid", although 250 was. They are now compared after the window too, so it names the loss and fails.

[A later fix](../validators/covered-receipt-not-presented.md) has the second receipt paid if no validator answers during the window.

Tests: the scenarios `test_a_hidden_receipt_is_presented`, with a replaced store, and `test_a_hidden_receipt_that_missed_the_window_is_reported`.
