# A payer that has fallen behind is charged for its API's crash

State: open
Symptom: If an API breaks off an answer while its payer is over 32 MiB behind, or had begun it during the payer's upload, the payer is **charged** although it may have done nothing wrong.
Found by: a reading of the documents, which admitted it without an entry

A payer can make an API give up by not reading, and so keep most of an answer for nothing. The gateway therefore [blames a payer that held its API up](k4-large-broken-answer.md). It sees the same when the API fails for a reason of its own at that time.

**No fix was tried.** A spool on disk would take the payer's pace out of it, up to the spool's size. Charging the share that was delivered would do for an answer of known length.

Test: `test_a_payer_that_has_fallen_behind_is_not_charged_for_its_apis_crash`.
