# A receipt that a lost answer hid is not presented from a replaced store, or while no validator answers

State: open
Found by: a tester of the fixes

This is what is left of [the hidden receipt](bug-new-lost-answer-hides-a-short-root.md). It needs a root that leaves a receipt out, and a step as large that the root pays and nobody has taken. The loss is within the cap.

1. The store has been replaced, and has no open receipt. `exit` then refuses it before it looks at the covered ones.
2. No validator answers during the whole window. Open receipts are then reserved, and covered ones are not. After the window `exit` says that nothing is unpaid.

Each has a fix that was not tried. At a frozen hub, `exit` could check the store's name only after it has presented. And the watcher could reserve every covered receipt, at one fee for each pair when they are settled.

Test, expected to fail: the scenario `test_a_hidden_receipt_is_presented`.
