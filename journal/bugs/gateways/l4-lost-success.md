# If a facilitator's `success` was lost, the payer was charged, and its retry got neither work nor credit

State: fixed
Found by: a trial of the other reviews' leads
Cost: A service must wrap its facilitator client in the plug-in's `Facilitator`, and talk to one facilitator. The store's format becomes 3, and a facilitator keeps up to 262,144 keys in memory and on disk. The effect on speed was not measured.

A proxy dropped the answer to `/settle`. The same call, sent again, got `meterline_replay`, and the payer had paid for nothing.

The facilitator must charge before it answers, since the work follows that answer. It then sees the same bytes in two cases: the answer was lost, or it arrived and the payer replays its header. Only the service can tell them apart.

Both plug-ins now add a random key to each settlement, which the store keeps in the same commit as the charge. If no answer comes, the plug-in sends a cancellation with that key until it is answered, and the charge becomes credit. That also covers a facilitator that is killed before it answers, and a cancellation that overtakes its settlement. The key is in the requirements, because a payer writes the payload and could otherwise cancel a sale that bought work. `ServerScheme` refuses to run without the wrapper.

We rejected repeating the `success`, since the service must give up at some time and would then need a cancellation too. The official hooks could not replace the wrapper: in Python they are not told of a network error. A service that ends with a cancellation unsent still leaves its charge, as any service does that fails after a `success` (see [the entry on the last bytes](last-bytes-in-doubt.md)).

The tests are `test_a_success_that_is_lost_on_its_way_to_the_middleware_is_repeated_or_credited` and `test_a_payer_cannot_cancel_a_settlement_that_bought_work` in `tests/scenarios/test_lost_answers.py`, and `test_a_success_that_a_middleware_never_heard_is_credit` in `tests/interop`, with Express and FastAPI.

A tester then found that a proxy's repeat could get `meterline_busy`, which hid the `success` from the plug-in. Any refusal under a key that has been used is now `meterline_replay`. The test is `test_a_repeat_of_a_settlement_that_succeeded_is_not_refused_as_uncharged`.
