# `verify --hub-key` exits with 0 for a made-up proof

State: open
Found by: the review of the provider's and payer's side

It was shown on the real programs, and takes an attacker. No fix has been tried yet.

`test_verify_does_not_take_a_proof_for_a_receipt` in `tests/scenarios/test_provider_commands.py` shows it.
