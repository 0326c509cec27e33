# In two more changes of holder, a payment whose answer was lost got no credit

State: fixed
Found by: a tester of the keeper
Cost: None in speed or formats. A former holder's store counts as a member's only once a holder has answered it, so until then commands treat it as a store that was replaced.

Both cases need `forget-store`, a lost answer and a frozen hub, and are gaps in [the handover of a count](swapped-roles-cost-a-lost-answer.md). No store was lost.

1. The holder was started as a member, found nobody to join, and was then started as the holder again. The payer had paid 500, and had work or credit for 250.
   The store had dropped its count before any holder answered, so its next count took all earnings as spent. It now keeps its count until a holder has answered, and works out the handover for each report.
2. A member's backup was restored, later held a count, and then joined the next holder. The payment was still undecided after 70 s.
   A store that had ever been restored handed nothing over, although this count began after the restore. A backup now drops its counts at all hubs when its trial as a member ends, and one that becomes the holder begins new ones. So any store that is not on trial hands over.

Three other cases were fixed later: [a decision that was not heard](unheard-decision-lost-in-a-swap.md), [a member that joins late](tallies-not-handed-over.md) and [a retired hub](handover-at-a-retired-hub.md).

Tests: the scenarios `test_a_lost_answer_keeps_its_credit_when_a_swap_is_given_up` and `test_a_holder_that_was_once_restored_hands_its_count_over`.
