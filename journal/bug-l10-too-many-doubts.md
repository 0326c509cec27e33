# Beyond 512 doubts, refused payers are charged and get no credit

State: open
Found by: a trial of the other reviews' leads

It was shown on the real programs, and takes a rare fault. No fix has been tried yet.

`test_late_copies_of_many_refused_payments_cost_their_payers_nothing` in `tests/scenarios/test_lost_answers.py` shows it.
