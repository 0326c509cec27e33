# A new hot key, a freeze or `accept` left an old copy without a mark against it

State: fixed
Found by: an independent test of the operator's tools
Cost: `accept` waits for a round trip to a witness, and 2 s at most. A store that sells keeps three witnesses busy even if its own hubs have fewer

In each case a recent snapshot passed although no witness had restarted, and in the first two it refunded credit that had been spent.

| Trigger | Cause | Fix |
|---|---|---|
| `replace-key` | Only the present key's [marks](../../decisions/marks.md) were believed. | A copy also believes the key under which it was last named. The store in use gives that up once it has run under the new one, so a thief and a dishonest hub cannot condemn it at a later start. |
| A freeze | Marks went only to live hubs that had paid, and a relay kept them by hub. | They also go to other live hubs, and a relay has one table for all. |
| `accept` | It ended before its mark had left. | It waits for one witness's answer. |

Tests: `test_anchors_outlast_a_new_hot_key`, `test_anchors_outlast_a_freeze_of_the_only_hub_that_has_paid` and `test_accept_leaves_a_mark`.
