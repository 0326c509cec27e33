# `accept` said "Refused" of a payment that the frozen root paid

State: fixed
Found by: the review of the provider's side
Cost: In that case `accept` takes some seconds more, and at most 90.

A proxy dropped the hub's answer, a root took the payment, and the hub was frozen. The link sent the voucher again, and `accept` exited with 1: "Refused: the hub is frozen". The provider then claimed that step.

A frozen hub refuses even a repeat, and the keeper passed that on as a refusal.

The client now calls such an outcome `Inconclusive`. The keeper uses that one signal for a known freeze and for a receipt behind its fence too, and `accept` then asks `Keeper::recover`. It exits with 0 if the step was paid, 1 if nothing is owed, and 3 if that is not decided in time.

Tests: `test_accept_does_not_call_a_payment_refused_that_the_frozen_root_pays` and `a_retry_at_a_frozen_hub_is_decided_by_its_root_and_no_error_is_a_refusal`.
