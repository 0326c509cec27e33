# If a facilitator's `success` is lost, the payer is charged, and its retry gets neither work nor credit

State: open
Found by: a trial of the other reviews' leads

A proxy dropped the answer to `/settle`. The same call, sent again, got `meterline_replay`, and the payer had paid for nothing.

The facilitator must charge before it answers, since the work follows that answer. It then sees the same bytes in two cases: the answer was lost and the middleware asks again, or the answer arrived and the payer replays its header. The stock middlewares send no key of their own with a call, and acknowledge nothing. So any rule that serves or credits the first case gives free work in the second, and no change to the facilitator alone can fix this.

The case has been narrowed: if the middleware hangs up before the answer is ready, the charge is taken back. What is left to try is a change to the protocol, in which Meterline's plug-ins add a random key to each settlement and repeat it after a network error, and the store keeps that key with the charge.

`test_a_success_that_is_lost_on_its_way_to_the_middleware_is_repeated_or_credited` in `tests/scenarios/test_lost_answers.py` shows it.
