# A payer's statement leaves out every account but the newest

State: open
Found by: the review of the provider's and payer's side

It was shown on the real programs, and takes plain use. No fix has been tried yet.

`test_a_statement_shows_every_account` in `tests/scenarios/test_payer_commands.py` shows it.
