# The cure for a lost member's folder drops a sound instance's lost answers

State: open
Found by: a trial of the other reviews' leads

It was shown on the real programs, and takes a rare fault. No fix has been tried yet.

`test_the_loss_of_a_members_folder_does_not_drop_the_holders_lost_answers` in `tests/scenarios/test_lost_answers.py` shows it.
