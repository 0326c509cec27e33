# A payer could not leave during the notice for replacing a validator, and its deposit was stolen

State: fixed
Found by: the review of the ledger, settlement and validators
Cost: Replacing a validator takes two days in place of one, which changes a rule of the ledger.

A hub with two of its four validators had a third accomplice announced. A payer asked for its deposit in the next block. The hub posted no root that had seen
the request, and the new quorum's false root came first in the very block in which the payer could freeze the hub.

The notice was `silence`, which is also how long a hub may ignore a request. The model had no promise about the notice, so it did not see that.

The model now promises that a request in the first `silence` after an announcement is released, or lets the payer freeze the hub, a tick before the replacement
is due. With the old notice the search breaks that promise, which the clause `NoticeOutlastsSilence` keeps showing. The notice is now twice `silence`.
The model's scenarios with a replacement have more ticks, so that they still complete as many, and the simulation waits for the longer notice.

Tests: the model's scenario "thief and the notice", and `notice::a_payer_that_leaves_at_the_notice_is_out_before_the_replacement` in `tests/attacks/settlement`.
