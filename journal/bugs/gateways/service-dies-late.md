# A call stayed charged if its service died after half of its time

State: fixed
Found by: the review of a fix
Cost: A handler that runs for long causes a report after each quarter of its `maxTimeoutSeconds`.

A payer can make a handler slow, and then disown the call. So [the plug-ins](service-fails-after-its-settlement.md) confirmed a handler that was still running at half its time, and a later death was paid for.

They now ask for more time instead, for as long as the handler lives. A facilitator that does not know the field takes it for that early confirmation.

The test is `test_a_payer_takes_back_the_call_that_its_service_died_in_and_no_other`.
