# A step that `pay --provider-key` sold also becomes credit at a gateway

State: open
Found by: a trial of the other reviews' leads

It was shown on the real programs, and takes one slip. No fix has been tried yet.

`test_a_step_that_was_sold_beside_a_gateway_does_not_become_credit` in `tests/scenarios/test_lost_answers.py` shows it.
