# `accept` says "refused" of a payment that the frozen root pays

State: open
Found by: the review of the provider's and payer's side

It was shown on the real programs, and takes two faults. No fix has been tried yet.

`test_accept_does_not_call_a_payment_refused_that_the_frozen_root_pays` in `tests/scenarios/test_provider_commands.py` shows it.
