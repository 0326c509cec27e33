# A stranger who knew the URL of a held answer could fetch it with its payer's credit

State: fixed
Found by: a tester of the fixes
Cost: None.

Any payment at that URL made the call draw on its payer's credit. If that covered what was due, the answer went to whoever had made the payment, even a step of 1 by another signer. The URL cannot be guessed, but a proxy's log has it.

Another signer's payment is now only that signer's credit. It draws nothing, and never gets the answer.

The test is the scenario `test_a_stranger_who_knows_its_url_does_not_get_a_held_answer`.
