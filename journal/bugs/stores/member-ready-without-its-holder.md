# A member whose holder was dead said that it was ready, although nobody could pay it

State: fixed
Found by: a tester of the operator's procedures
Cost: While the holder is away, a member looks up its idle hubs each second too.

At an idle hub a member reports nothing, so it went on counting the holder's spare room there as its own. A payer of that hub was charged, and then had to wait for the holder.

A poll that gets no answer now clears the spare room at every hub.

Test: the scenario `test_a_member_that_nobody_can_pay_is_not_ready`.
