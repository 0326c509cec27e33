# A mirror never got past 300 empty sweeps at a node that limits its rate

State: fixed
Found by: an independent test of the Solana tools
Cost: While its calls fail, a mirror remembers up to 2^20 transactions for each node.

A failed call ended the round, and only an applied instruction counted as progress. So each round fetched the same transactions until the node refused again.

What a node has shown now outlasts a failed call. It is kept by node, and dropped after a gap, so a node that leaves out a report cannot hide an instruction for good. The list of signatures is still read anew in each round, at one call for each 1,000.

Retrying each call in place was rejected, since it would delay the change to a node that works.

Test: `a_mirror_gets_past_many_unnumbered_transactions_under_a_rate_limit`.
