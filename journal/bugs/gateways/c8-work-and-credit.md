# One payment could buy a whole answer and stay credit too

State: fixed
Found by: the review of the provider's and payer's side
Cost: The last piece of each answer waits for one sync. Not measured apart from the other syncs, which are in the entry on power cuts.

A gateway whose disk filled up, or which was killed just after an answer, had served that answer and never recorded its charge. The payer then spent the same money again.

The charge was made when the answer's body was dropped, after its last byte, and nothing waited for the store. Several other bugs had the same cause: a drop cannot tell a whole answer from a hang-up or an eviction.

A payment is now credit until its call earns its `Charge`, explicitly. A task that owns the request makes that decision, waits until it is synced, and only then sends the last piece. An answer of unknown length ends with its final chunk, so that is what waits if the API sends it late. A gateway that dies between the sync and that write has charged for an answer that lacks its end. No order of the two avoids both cases.

The test is `test_an_answer_that_was_served_on_a_full_disk_is_not_also_credit` in `tests/scenarios/test_gateway.py`.
