# A step that is open during `forget-store` is counted twice, so a later lost answer gets no credit

State: open
Found by: a trial of the other reviews' leads

It was shown on the real programs, and takes a rare fault. No fix has been tried yet.

`test_a_step_that_is_open_during_forget_store_is_counted_once` in `tests/scenarios/test_lost_answers.py` shows it.
