# `forget-store` waits up to an hour for a hub that the provider never used

State: open
Found by: a trial of the operator's procedures

It was shown on the real programs, and takes an ordinary fault. No fix has been tried yet.

`test_forget_store_does_not_wait_for_a_hub_that_the_provider_never_used` in `tests/scenarios/test_provider_commands.py` shows it.
