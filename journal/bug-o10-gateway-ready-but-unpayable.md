# A gateway's `/readyz` is 200 while nobody can pay it

State: open
Found by: a trial of the operator's procedures

It was shown on the real programs, and takes plain use. No fix has been tried yet.

`test_a_gateway_whose_only_hub_is_drained_is_not_ready` in `tests/scenarios/test_gateway.py` shows it.
`test_a_gateway_whose_only_hub_is_frozen_is_not_ready` in `tests/scenarios/test_gateway.py` shows it.
