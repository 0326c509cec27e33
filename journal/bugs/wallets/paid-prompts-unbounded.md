# Paid prompts that the model server had not read were in no memory budget

State: fixed
Found by: a tester of the gateway and the SDKs
Cost: While 256 MiB of large prompts are unread, another gets 503 and its payment is credit.

A model server accepted connections and did not read. One payer sent 250 prompts of 4.1 MB and hung up after each. The gateway held 2.7 GB, and all of the payments came back as credit.

A prompt left its budget when it was paid for, but lived until the server had read it. It now holds a share of a second budget, which is given back when its bytes are dropped.

The test is `test_prompts_that_the_server_has_not_read_are_within_a_budget` in `tests/attacks/gateway`.
