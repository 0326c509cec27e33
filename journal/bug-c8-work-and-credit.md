# One payment buys a whole answer and stays credit too

State: open
Found by: the review of the provider's and payer's side

It was shown on the real programs, and takes an ordinary fault. No fix has been tried yet.

`test_an_answer_that_was_served_on_a_full_disk_is_not_also_credit` in `tests/scenarios/test_gateway.py` shows it.
