# A lost answer is never decided while a stopped member stays away

State: open
Found by: the review of the provider's and payer's side

It was shown on the real programs, and takes three faults. No fix has been tried yet.

`test_a_lost_answer_does_not_wait_for_a_member_that_was_stopped` in `tests/scenarios/test_lost_answers.py` shows it.
