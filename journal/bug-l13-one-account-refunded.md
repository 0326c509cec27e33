# `exit` refunds only the newest account, and reports success

State: open
Found by: a trial of the other reviews' leads

It was shown on the real programs, and takes plain use. No fix has been tried yet.

`test_exit_refunds_every_account_at_the_hub` in `tests/scenarios/test_payer_commands.py` shows it.
