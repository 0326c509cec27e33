# Past the retry horizon, `accept --attempt` says "refused" of a payment that was charged

State: open
Found by: a trial of the other reviews' leads

It was shown on the real programs, and takes a rare fault. No fix has been tried yet.

`test_accept_does_not_call_a_payment_refused_after_the_retry_horizon` in `tests/scenarios/test_provider_commands.py` shows it.
