# A receipt that a lost answer hid is not paid if no validator answers during the whole window

State: open
Found by: a tester of the fixes

This is what is left of [the hidden receipt](bug-new-lost-answer-hides-a-short-root.md). It needs a root that leaves a receipt out, and a step as large that the root pays and nobody has taken. The loss is within the cap.

While no validator answers, open receipts are reserved, and covered ones are not. After the window `exit` [reports the loss](bug-new-exit-overlooks-a-covered-receipt.md), but only with the store that has the receipt: the holder then no longer compares its members' covered pairs.

Without a validator, nothing tells the hidden receipt from the other covered ones. So a fix must reserve one for every pair that has paid since the last comparison, and each costs a fee to settle and holds up its payer's refund.

**What was tried.** With one more line, `exit` presented all covered receipts along with the open ones, and so reserved them. The scenario then passed, in one run.
That change was not kept. Any short outage of the validators during `exit`, even at an honest hub, would cost a fee for each of those pairs, with no bound from the cap. The watcher would need the same change, and that was not tried.
A fix that is left to try reserves them only near the end of the window.

Test, expected to fail: the scenario `test_a_hidden_receipt_is_presented`, with the validators away.
