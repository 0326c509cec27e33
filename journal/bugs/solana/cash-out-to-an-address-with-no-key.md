# `cash-out` paid an address with no key, if that held SOL

State: fixed
Found by: an independent test of settlement
Cost: Paying a multisig's vault needs `--off-curve`.

The curve was tested only for an address with no account, since a multisig's vault is also off it, and holds SOL. A token account that was not open yet, and had been sent SOL, looked the same.

Nothing tells the two apart, so the command now asks for its user's word.

Test: the refusal of such an address in `tests/solana/commands.sh`.
