# If a gateway is away until its hub has paid out, one payer takes another's credit

State: open
Found by: a trial of the other reviews' leads

It was shown on the real programs, and takes a rare fault. No fix has been tried yet.

`test_credit_goes_to_the_payer_that_was_charged_after_the_hub_has_paid_out` in `tests/scenarios/test_lost_answers.py` shows it.
