# One payment is served twice, spent credit comes back, and a step is taken for nothing

State: open
Found by: a trial of the other reviews' leads

It was shown on the real programs, and takes a power cut. No fix has been tried yet.

`test_a_payment_succeeds_once` in `tests/scenarios/test_power_cuts.py` shows it.
`test_credit_is_spent_once` in `tests/scenarios/test_power_cuts.py` shows it.
`test_a_step_that_bought_no_work_becomes_credit` in `tests/scenarios/test_power_cuts.py` shows it.
`test_a_payment_buys_one_answer` in `tests/scenarios/test_power_cuts.py` shows it.
