# During a hub's failover, honest payers' large answers were dropped, and they were charged for them

State: fixed
Found by: a tester of the clients
Cost: The provider earns nothing for an answer that it drops before its payer could pay.

Twelve payers each had a batch of embeddings waiting for its `due` while their hub paused for 4 s. Five got 410 `answer_expired`, and were charged 47,621 each.

Held answers share 256 MiB, and an eviction ended a call just as a decline does. A dropped answer is now free if its payer's hub has failed to answer during the call, or if it was kept for less than the 2 s that every payer gets. The signer that holds the most also gives way first.

The test is `test_an_answer_that_is_dropped_while_its_payers_hub_is_paused_is_free` in `tests/attacks/gateway`.
