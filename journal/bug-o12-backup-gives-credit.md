# A restored backup gives credit for payments that had bought their work

State: open
Found by: a trial of the operator's procedures

It was shown on the real programs, and takes plain use. No fix has been tried yet.

`test_a_restored_backup_gives_no_credit_for_payments_that_bought_their_work` in `tests/scenarios/test_lost_answers.py` shows it.
