# The books counted a call whose charge was undone

State: fixed
Found by: an independent test of the gateway
Cost: None. The count has the same bytes, and is now signed. Counts that were saved too high stay so.

A settlement was cancelled and made again, and `books` showed two calls with the sales of one.

**Cause.** A charge added a call, and none of the three ways of undoing one took it away.

**Fix.** Every change of a charge goes through `change_charge`, which is given the old and the new amount, moves the balance, and counts the call while it is charged anything.

**Test.** `a_call_is_counted_only_while_it_is_charged`.
