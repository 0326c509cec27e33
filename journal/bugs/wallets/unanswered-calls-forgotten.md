# A wallet forgot an unanswered call once 64 others had failed, and lost its price

State: fixed
Found by: a review of [what stays in doubt](../gateways/last-bytes-in-doubt.md)
Cost: A wallet keeps up to 16,384 ids for each origin, which is about 1 MB.

A gateway that has lost power gives credit for a call in doubt [when its payer names it](../gateways/power-cut-before-the-answer.md). A wallet kept only the 64 ids that fit into one payment. So it lost some if it had more calls under way. Behind a load balancer it told a healthy instance of the call, and dropped the id as further calls to the dead one failed.

Both wallets now keep far more ids than one payment names. New ones go first, and the older ones are drawn at random, so that every instance comes to hear of each.

The tests are `test_each_of_two_instances_is_told_of_all_unanswered_calls` and its twin in TypeScript. The old test of a full list keeps its assertions under a new name, and a new one checks the same at the new bound.
