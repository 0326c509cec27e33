# `verify --hub-key` exited with 0 for a made-up proof

State: fixed
Found by: the review of the provider's and payer's side
Cost: `verify` no longer takes `--hub-key` and `--root` together.

Given a proof in place of a receipt, `verify` ignored the hub's key, and anyone can make up a proof under a root of their own.

The file chose the check. Now the options do: with `--hub-key` it must be a receipt, and with `--root` a proof.

Tests: `receipts_and_proofs_are_verified_with_everything_stopped` in `e2e`, and the scenario `test_verify_does_not_take_a_proof_for_a_receipt`.
