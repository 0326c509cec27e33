# A payer that has fallen behind is charged for its API's crash

State: limit
Symptom: If an API breaks off an answer while its payer is over 32 MiB behind, or had begun it during the payer's upload, the payer is **charged for the share that had left.** For the slow payer, an answer with no length costs its price.
Found by: a reading of the documents, which admitted it without an entry

A payer can make an API give up by not reading, and so keep most of an answer for nothing. The gateway therefore [blames a payer that held its API up](k4-large-broken-answer.md). It sees the same when the API fails for a reason of its own at that time.

**What changed.** Both cases cost the whole price before. A reader that is that far behind now counts as having hung up, and an answer that began during the upload is in doubt.

**What remains, and why.** Take two histories. In one the API crashes by itself while the payer is behind. In the other the payer stalls until the API gives up, and keeps the first part. The gateway sees the same bytes at the same times. If the first were free, so would be the second, for any share of any answer. A spool on disk only moves the 32 MiB.

**The bound.** The payer pays for the share that left, rounded up to a unit. Where no length is known no share is, and a slow reader pays the price, as any that leaves a feed.

`test_a_reader_that_is_far_behind_at_a_crash_pays_the_share_that_left` holds the bound.

A second reader [could not break this argument](../../measurements/second-readings-of-the-losses.md).
