# A validator that no hub can reach says that it is ready, so a rolling change stops roots

State: open
Found by: a trial of the operator's procedures

It was shown on the real programs, and takes one slip. No fix has been tried yet.

`test_a_validator_that_no_hub_reaches_is_not_ready` in `tests/scenarios/test_nodes.py` shows it.
