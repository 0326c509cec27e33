# `withdraw --collect` needs the hub

State: open
Found by: the review of the ledger, settlement and validators

It was shown on the real programs, and takes an ordinary fault. No fix has been tried yet.

`test_a_released_withdrawal_is_collected_without_the_hub` in `tests/scenarios/test_payer_commands.py` shows it.
