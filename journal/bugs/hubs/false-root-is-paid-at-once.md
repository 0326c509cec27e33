# A false root is paid with no time to challenge it

State: open
Symptom: A hub and a quorum of its validators can together **take that hub's whole pool** at once, or lock it by losing every copy of the leaves.
Found by: a review of the documented limits

A certified root is final in its block. That is [the stated trust](../../../docs/guarantees.md#what-is-assumed), and it is what lets a claim be paid within a minute.
A delay would help only with a proof that a pair was overcharged, which a payer cannot give: the hub would have to show each voucher on demand. That is another protocol, and was not tried.

`a_lying_hub_with_a_lying_quorum_cannot_reach_past_its_own_pool` bounds the harm.

Test, expected to fail: `a_root_that_takes_every_deposit_is_not_paid_at_once`.
