# If a facilitator's `success` is lost, the payer is charged, and its retry gets neither work nor credit

State: open
Found by: a trial of the other reviews' leads

It was shown on the real programs, and takes an ordinary fault. No fix has been tried yet.

`test_a_success_that_is_lost_on_its_way_to_the_middleware_is_repeated_or_credited` in `tests/scenarios/test_lost_answers.py` shows it.
