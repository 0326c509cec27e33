# `refunds --release` freed nothing although no refund had been made

State: fixed
Found by: an independent test of [a fix](release-repeats-a-counted-refund.md)
Cost: none

Credit that was pledged before a backup stayed pledged, in case an earlier store had refunded it. Now no more stays than all copies together have ever refunded to that signer.

Test: `credit_that_was_pledged_before_a_backup_is_released_but_for_what_was_ever_refunded`.
