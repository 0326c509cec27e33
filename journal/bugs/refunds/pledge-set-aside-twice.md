# Pledged credit that a running call held was set aside twice

State: fixed
Found by: a search of the project's own records
Cost: None.

A new call that is only partly prepaid may use neither held nor pledged credit. Credit that was both counted twice, so the call was asked for too much, and failed uncharged if its wallet had no room for that.

A running call's row now takes over the pledge on its funds, in a field that only closed calls used, and gives it back at its end. The bound on refunds for lost answers must then leave held funds out. Otherwise a payer could park its pledge in a slow call, and have ten more refunds each time.

The tests are `pledged_credit_that_a_call_holds_is_set_aside_once_and_stays_pledged` and `a_pledge_that_a_running_call_holds_makes_no_room_for_more_refunds`.
