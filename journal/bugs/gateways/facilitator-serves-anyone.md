# A facilitator served anyone who could reach it

State: fixed
Found by: a search of the project's own records
Cost: A facilitator that is not on loopback needs `--token-file`, and its service must send the token.

Whoever had seen an unused order could settle it, so that its payer was charged for no work. The only guard was the advice to keep the address private.

A facilitator now refuses to listen beyond loopback without a token, and answers 401 to a request that lacks it. The official clients can already send such a header.

The test is `test_a_facilitator_that_others_can_reach_needs_a_token`.
