# The watcher spent the whole hot key on settling, and then could not present at another hub

State: fixed
Found by: a tester of the fixes
Cost: With 50 fees or fewer on the hot key, reserved receipts wait until it is given more, or until their payers take their refunds.

It had reserved 100 receipts of 250, and the key had 58 fees. It sent 100 transactions to settle them. A second hub was then frozen, and 900,000 of receipts ran out of time.

Settling costs a fee for each pair and has no deadline, so it is the one job that can wait. It now takes the largest dues first, leaves 50 fees on the key, and says what is still due. The claim does not wait for it.

Test: `settling_leaves_fees_on_the_hot_key_and_takes_the_largest_dues_first`.
