# The documented `accept` piped into `verify` exits with 0 for a replay that was refused

State: open
Found by: a trial of the other reviews' leads

It was shown on the real programs, and takes an attacker. No fix has been tried yet.

`test_verify_fails_for_a_replay_that_accept_refused` in `tests/scenarios/test_provider_commands.py` shows it.
